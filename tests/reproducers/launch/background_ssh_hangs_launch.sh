#!/bin/bash
# With -f, ssh exits with status 0 and gives the daemon no stdin. Expected: the launch succeeds or names the cause, instead of
# waiting for its timeout. CONTROL=1 uses ForkAfterAuthentication, which keeps stdin.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_sshd
option=-f; [ "$CONTROL" = 1 ] && option=-oForkAfterAuthentication=yes
timeout 40 "$BANYAN" run --launch-timeout 5 --ssh-command "$SSH $option" --hosts n1,n2 hostname >output 2>&1; status=$?
cat output; echo "exit status $status"
[ $status = 0 ] || { [ $status = 125 ] && grep -q stdin output; }

#!/bin/bash
# Host names are case-insensitive for ssh and the resolver, so --exclude n2 must exclude the entry N2.
# CONTROL=1 writes the host file in lower case.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_sshd
prefix=N; [ "$CONTROL" = 1 ] && prefix=n
seq -f "$prefix%g" 3 > host_file
"$BANYAN" run --ssh-command "$SSH" --hostfile host_file --exclude n2 hostname > output; status=$?
echo "host file '$(xargs < host_file)' with --exclude n2: status $status, ranks ran on: $(sort output | xargs)"
! grep -qx n2 output || exit 1

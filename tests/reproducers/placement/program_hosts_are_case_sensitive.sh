#!/bin/bash
# Letter case in host names is ignored, so a program with --hosts N1 takes one of n1's two slots, and n1 runs two ranks.
# CONTROL=1 writes n1.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 2; start_sshd
name=N1; [ "$CONTROL" = 1 ] && name=n1
printf 'n1 slots=2 max_slots=2\nn2 slots=2 max_slots=2\n' > host_file
"$BANYAN" run --ssh-command "$SSH" --hostfile host_file --hosts $name -n 1 hostname : -n 3 hostname > output || exit 2
echo "--hosts $name: the ranks ran on '$(sort output | xargs)' (expected 'n1 n1 n2 n2')"
[ "$(sort output | xargs)" = "n1 n1 n2 n2" ] || exit 1

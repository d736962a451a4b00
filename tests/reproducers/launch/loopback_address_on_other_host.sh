#!/bin/bash
# A program with "--hosts 127.0.1.1" must run on the launch host. CONTROL=1 uses 127.0.0.1.
. "$(dirname "$0")/../support/hosts.sh"
address=127.0.1.1; [ "$CONTROL" = 1 ] && address=127.0.0.1
create_hosts 12; start_agents
seq -f 'n%g' 12 >host_file
"$BANYAN" run $AGENT --hostfile host_file -n 12 true : --hosts "$address" -n 1 hostname >output || exit 2
echo "the program with --hosts $address ran on '$(cat output)'; expected 'login'"
[ "$(cat output)" = login ]

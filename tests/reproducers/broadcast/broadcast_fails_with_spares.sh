#!/bin/bash
# Only the launch host has the program. --broadcast must send it, also with --spare-nodes.
# CONTROL=1 leaves out --spare-nodes.
. "$(dirname "$0")/../support/hosts.sh"
create_hosts 3; start_agents
mkdir local; cp "$(command -v hostname)" local/model
for host in n1 n2 n3; do run_on_host $host mount -t tmpfs tmpfs "$WORK/local" || exit 2; done
spare_count=1; [ "$CONTROL" = 1 ] && spare_count=0
"$BANYAN" run $AGENT --hosts 'n[1-3]' -n 2 --broadcast --spare-nodes $spare_count local/model > output
status=$?
echo "--broadcast --spare-nodes $spare_count: status $status, hosts: $(sort output | xargs) (expected 0, hosts: n1 n2)"
[ "$status" = 0 ] || exit 1

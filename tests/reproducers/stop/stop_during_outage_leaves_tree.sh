#!/bin/bash
# `banyan stop` runs on the root's host while its link to the nodes drops every packet for 2.5 s.
# If it succeeds or removes the tree file, the daemons must end. CONTROL=1 has no outage.
source "$(dirname "$0")/../support/two_hosts.sh"
cp -p a.tree copy.tree
[ -n "$CONTROL" ] || start_outage 2.5
sleep 0.2
"$BANYAN" stop --tree a.tree; stop_status=$?
sleep 35
"$BANYAN" log --tree a.tree | cut -c12-120
echo "stop: status $stop_status; the tree file $([ -e a.tree ] && echo remains || echo is removed)"
live_count=$("$BANYAN" run --tree copy.tree --ppn 1 echo live 2>/dev/null | wc -l)
echo "35 s later, $live_count nodes still run jobs"
[ "$live_count" = 0 ] || { [ $stop_status != 0 ] && [ -e a.tree ]; } || exit 1

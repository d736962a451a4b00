#!/bin/bash
# A run whose tree has ended leaves its --log empty, and `log --follow` never returns for that file.
# CONTROL=1 leaves the tree running.
. "$(dirname "$0")/../support/namespaces.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 1 || exit 2
is_control || simulate_power_loss
"$BANYAN" run --tree a.tree --log run.log -n 1 true
[ -e run.log ] || exit 2
timeout 5 "$BANYAN" log --follow run.log; exit_status=$?
echo "log --follow of $(wc -c <run.log) bytes: status $exit_status (124: still running after 5 s)"
[ $exit_status != 124 ]

#!/bin/bash
# The tree's directory is renamed, nodes are added, and one of them becomes the root. It must write the store and the log there:
# a job that has succeeded must not run again after a power loss. CONTROL=1 adds the nodes before the rename.
. "$(dirname "$0")/../support/resident_tree.sh"
has_dead_node() { [ "$(get_status_field new/a.tree dead_nodes)" = "[0]" ]; }
mkdir old
"$BANYAN" start --tree old/a.tree --local-nodes 1 --ppn 1 || exit 2
daemon_pid=$("$BANYAN" run --tree old/a.tree sh -c 'echo $BANYAN_DAEMON_PID') && [ -n "$daemon_pid" ] || exit 2
[ -z "$CONTROL" ] || "$BANYAN" nodes add --tree old/a.tree --local-nodes 3 || exit 2
mv old new
[ -n "$CONTROL" ] || "$BANYAN" nodes add --tree new/a.tree --local-nodes 3 || exit 2
kill -KILL "$daemon_pid"
wait_until has_dead_node
root_pid=$(get_status_field new/a.tree root_pid) && [ -n "$root_pid" ] && kill -KILL "$root_pid" || exit 2

"$BANYAN" nodes drain --tree new/a.tree --node-indexes 1-3 || exit 2
job_id=$("$BANYAN" run --tree new/a.tree --detach --no-wait --output none -n 1 sh -c 'echo started >>starts') || exit 2
"$BANYAN" nodes resume --tree new/a.tree --node-indexes 1-3 || exit 2
wait_until test -s starts
sleep 3
simulate_power_loss
"$BANYAN" start --tree new/a.tree --resume --local-nodes 1 --ppn 1 || exit 1
timeout 20 "$BANYAN" wait --tree new/a.tree "$job_id"
echo "starts: $(wc -l <starts); expected: 1"
[ "$(wc -l <starts)" = 1 ] || exit 1

#!/bin/bash
# A job waits for a drained node. That node is switched off, which releases the reserve node, so the job must start.
# CONTROL=1 submits the job after the death.
. "$(dirname "$0")/../support/resident_tree.sh"
submit_job() { job_id=$("$BANYAN" run --tree a.tree --detach --no-wait --output none -n 3 true) || exit 2; }
has_dead_node() { [ "$(get_status_field a.tree dead_nodes)" != "[]" ]; }
"$BANYAN" start --tree a.tree --local-nodes 4 --spare-nodes 1 --ppn 1 || exit 2
daemon_pid=$("$BANYAN" run --tree a.tree -n 3 sh -c '[ $BANYAN_RANK != 1 ] || echo $BANYAN_DAEMON_PID') && [ -n "$daemon_pid" ] || exit 2
"$BANYAN" nodes drain --tree a.tree --node-indexes 1 || exit 2
[ -n "$CONTROL" ] || submit_job
kill -KILL "$daemon_pid" || exit 2
wait_until has_dead_node
[ -z "$CONTROL" ] || submit_job
timeout 30 "$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
"$BANYAN" status --tree a.tree
echo "wait: $wait_status; expected: 0"
[ "$wait_status" = 0 ] || exit 1

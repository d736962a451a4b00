#!/bin/bash
# After the tree's end, `wait` must take a result from the queue store, also if the event log has been removed.
# CONTROL=1 keeps the log.
. "$(dirname "$0")/../support/resident_tree.sh"
"$BANYAN" start --tree a.tree --local-nodes 1 || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --output none true) && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
"$BANYAN" stop --tree a.tree --keep-queue || exit 2
[ -n "$CONTROL" ] || rm a.tree.log
"$BANYAN" wait --tree a.tree "$job_id"; wait_status=$?
echo "wait: $wait_status; expected: 0"
[ "$wait_status" = 0 ] || exit 1

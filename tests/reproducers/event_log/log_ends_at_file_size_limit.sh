#!/bin/bash
# With `ulimit -f` of 4 MiB, above the documented minimum, the log must have the latest events.
# The long --job-name only shortens the test. CONTROL=1 sets 5 MiB.
source "$(dirname "$0")/../support/common.sh"
limit_kib=4096; [ -n "$CONTROL" ] && limit_kib=5120
(ulimit -f $limit_kib && "$BANYAN" start --tree a.tree --local-nodes 2 --ppn 4) || exit 2
"$BANYAN" run --tree a.tree --job-name "$(printf %01000d 0)" --members 2500 -n 2500 true </dev/null 2>/dev/null || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --output none -n 1 true) && "$BANYAN" wait --tree a.tree "$job_id" || exit 2
"$BANYAN" stop --tree a.tree || exit 2
event_count=$("$BANYAN" log --tree a.tree | grep -c -e "$job_id" -e tree_stopped)
echo "the log has $event_count of 4 events of the last job and the stop; files: $(wc -c a.tree.log* | xargs)"
[ "$event_count" = 4 ] || exit 1

#!/bin/bash
# With 1,024 open files, a node of 128 slots holds one job of 64 ranks, or 60 jobs of one rank. After two large jobs
# have run in turn, 40 small ones must all start on the idle node. CONTROL=1 leaves out the large jobs.
source "$(dirname "$0")/../support/common.sh"
ulimit -n 1024 || exit 2
"$BANYAN" start --tree a.tree --local-nodes 1 --ppn 128 || exit 2
[ -n "$CONTROL" ] || "$BANYAN" run --tree a.tree --members 2 -n 128 sleep 0.5 2>/dev/null || exit 2
"$BANYAN" run --tree a.tree --detach --no-wait --members 40 -n 40 --output none sleep 100 >/dev/null || exit 2
sleep 10
running_count=$("$BANYAN" jobs --tree a.tree | grep -c ' running ')
echo "$running_count of 40 one-rank jobs run on a node with 128 slots"
[ "$running_count" = 40 ] || exit 1

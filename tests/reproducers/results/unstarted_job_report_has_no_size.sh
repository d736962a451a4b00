#!/bin/bash
# `wait --report` must give the size of a job of 4 ranks whose time limit expires in the queue, as `run --report` does.
# CONTROL=1 drains no node, so the limit expires while the job runs.
source "$(dirname "$0")/../support/common.sh"
"$BANYAN" start --tree a.tree --spawn local --hosts a,b --ppn 2 || exit 2
[ -n "$CONTROL" ] || "$BANYAN" nodes drain --tree a.tree b || exit 2
job_id=$("$BANYAN" run --tree a.tree --detach --no-wait --time-limit 1 -n 4 sleep 10) || exit 2
"$BANYAN" wait --tree a.tree --report report.json "$job_id"
[ $? = 124 ] && grep -E '"(node|rank)_count"' report.json || exit 2
grep -q '"rank_count": 4,' report.json || exit 1

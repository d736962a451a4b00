#!/bin/bash
# CPUs: 4
# Pending fences over a set with a dead rank fail one at a time, each after two round trips through the tree,
# so the last of 1,000 misses the 10 s deadline. The job runs on four CPUs, which sets the round-trip time.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_pending_requests
fence_count=1000; [ "$CONTROL" = 1 ] && fence_count=1
cpus=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:4], sep=",")') || exit 2
timeout 115 taskset -c "$cpus" "$BANYAN" run --local-nodes 256 --ppn 1 ./fence_pending_requests $fence_count >output 2>&1
cat output
grep -q BUG output && exit 1
grep -q 'returned status 1' output || exit 2

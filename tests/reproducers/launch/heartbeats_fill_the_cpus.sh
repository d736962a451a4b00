#!/bin/bash
# Known issue: see docs/known-issues.md.
# CPUs: 2
# A cold launch of 2,000 local nodes on two CPUs may be slow, but must not lose a node.
. "$(dirname "$0")/../support/common.sh"
CPUS=$(python3 -c 'import os; print(*sorted(os.sched_getaffinity(0))[:2], sep=",")') || exit 2
timeout --kill-after 60 600 taskset --cpu-list "$CPUS" \
  "$BANYAN" run --local-nodes 2000 --ppn 2 --launch-timeout 500 --log events.log true </dev/null
status=$?
[ -s events.log ] || exit 2
echo "exit status $status; $(grep -c '"node_failed"' events.log) declarations"
[ "$status" = 0 ] || exit 1

#!/bin/bash
# A receive with timeout 0 misses a message whose sender already has BANYAN_OK from banyan_wait, although "a poll
# finds every result that the daemon has" (docs/api.md). With CONTROL=1 the receive has a timeout of 1 s.
. "$(dirname "$0")/../support/common.sh"
compile_program poll_misses_acknowledged_message
truncate -s 4096 state
timeout 40 "$BANYAN" run --time-limit 30 --local-nodes 4 --ppn 4 ./poll_misses_acknowledged_message >output 2>&1
status=$?
cat output
grep -q BUG output && exit 1
[ "$status" = 0 ] || exit 2

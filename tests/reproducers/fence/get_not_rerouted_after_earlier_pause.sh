#!/bin/bash
# After one pause of seven daemons, streamed gets no longer bypass them: a second pause blocks a get for its whole length.
. "$(dirname "${BASH_SOURCE[0]}")/../support/common.sh"; compile_program fence_bypass
first_pause_ms=2500; [ "$CONTROL" = 1 ] && first_pause_ms=0
timeout 100 "$BANYAN" run --local-nodes 64 --ppn 1 --on-failure abort ./fence_bypass $first_pause_ms 2800 >output 2>&1
status=$?; cat output
grep -q BUG output && exit 1
[ $status = 0 ] || exit 2

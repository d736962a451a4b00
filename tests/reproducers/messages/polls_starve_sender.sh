#!/bin/bash
# A rank that only polls gets no message of a sender whose window is full. CONTROL=1 has timeouts of 20 ms.
. "$(dirname "$0")/../support/common.sh"
compile_program full_window_send
mode=polls; [ "$CONTROL" = 1 ] && mode=short_timeouts
"$BANYAN" run --time-limit 60 --local-nodes 1 --ppn 64 ./full_window_send $mode >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

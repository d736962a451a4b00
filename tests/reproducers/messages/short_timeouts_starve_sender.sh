#!/bin/bash
# A loop of receives with timeouts below 0.1 s gets no message of a sender whose window is full.
. "$(dirname "$0")/../support/common.sh"
compile_program full_window_send
"$BANYAN" run --time-limit 60 --local-nodes 1 --ppn 64 ./full_window_send short_timeouts >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

#!/bin/bash
# banyan_finalize does not end a banyan_send that is blocked in another thread.
. "$(dirname "$0")/../support/common.sh"
compile_program finalize_leaves_calls_blocked
timeout 100 "$BANYAN" run --local-nodes 2 --ppn 1 ./finalize_leaves_calls_blocked >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

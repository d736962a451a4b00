#!/bin/bash
# A signal handler on a blocked thread blocks the polls of other threads.
. "$(dirname "$0")/../support/common.sh"
compile_program signal_handler_blocks_other_threads
timeout 100 "$BANYAN" run --local-nodes 2 --ppn 1 ./signal_handler_blocks_other_threads >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

#!/bin/bash
# Beside a thread in a blocked call, a banyan_isend that finds the socket full is never written.
. "$(dirname "$0")/../support/common.sh"
compile_program isend_stalls_beside_blocked_thread
timeout 60 "$BANYAN" run --local-nodes 3 --ppn 1 ./isend_stalls_beside_blocked_thread >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

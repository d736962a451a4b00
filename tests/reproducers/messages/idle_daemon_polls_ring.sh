#!/bin/bash
# An idle daemon polls a send ring whose next entry waits for an unwritten fragment.
. "$(dirname "$0")/../support/common.sh"
compile_program idle_daemon_polls_ring
timeout 60 "$BANYAN" run --local-nodes 3 --ppn 1 ./idle_daemon_polls_ring >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

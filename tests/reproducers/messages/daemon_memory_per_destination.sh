#!/bin/bash
# A daemon keeps state for every pair of a local rank and a destination.
. "$(dirname "$0")/../support/common.sh"
compile_program daemon_memory_per_destination
timeout 110 "$BANYAN" run --local-nodes "${NODE_COUNT:-1}" --ppn 1024 ./daemon_memory_per_destination >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

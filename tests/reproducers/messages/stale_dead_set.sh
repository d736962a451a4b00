#!/bin/bash
# A rank with unreceived messages reads an empty dead set 12 s after a death.
. "$(dirname "$0")/../support/common.sh"
compile_program stale_dead_set
timeout 60 "$BANYAN" run --local-nodes 3 --ppn 1 ./stale_dead_set "${MESSAGE_COUNT:-1}" "${MESSAGE_SIZE:-2000000}" >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

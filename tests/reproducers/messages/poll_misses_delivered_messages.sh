#!/bin/bash
# A receive with timeout 0 reports a timeout although delivered messages wait.
. "$(dirname "$0")/../support/common.sh"
compile_program poll_misses_delivered_messages
timeout 100 "$BANYAN" run --local-nodes 2 --ppn 64 ./poll_misses_delivered_messages "${MESSAGE_SIZE:-16000}" >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

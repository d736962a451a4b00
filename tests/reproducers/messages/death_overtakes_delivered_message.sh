#!/bin/bash
# A receive from any rank reports a death although an older delivered message waits.
. "$(dirname "$0")/../support/common.sh"
compile_program death_overtakes_delivered_message
timeout 60 "$BANYAN" run --local-nodes 1 --ppn 64 ./death_overtakes_delivered_message >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

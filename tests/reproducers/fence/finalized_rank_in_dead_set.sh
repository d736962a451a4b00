#!/bin/bash
# A rank that finalized and exited with 0 enters the dead set when its node is lost later.
. "$(dirname "$0")/../support/common.sh"
compile_program finalized_rank_in_dead_set
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 2 ./finalized_rank_in_dead_set >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

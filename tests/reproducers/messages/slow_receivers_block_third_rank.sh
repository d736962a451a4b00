#!/bin/bash
# Two receivers that compute keep a blocked receive of a third rank from getting its message.
. "$(dirname "$0")/../support/common.sh"
compile_program slow_receivers_block_third_rank
timeout 60 "$BANYAN" run --local-nodes 1 --ppn 64 ./slow_receivers_block_third_rank >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

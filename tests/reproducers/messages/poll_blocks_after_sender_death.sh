#!/bin/bash
# After a sender died within a message, every receive from any rank with timeout 0 blocks for 1 s.
. "$(dirname "$0")/../support/common.sh"
compile_program poll_blocks_after_sender_death
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 1 ./poll_blocks_after_sender_death >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

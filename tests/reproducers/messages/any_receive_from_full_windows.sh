#!/bin/bash
# A receive from any rank gets the messages of several senders whose send windows are full.
. "$(dirname "$0")/../support/common.sh"
compile_program any_receive_from_full_windows
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 5 ./any_receive_from_full_windows >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

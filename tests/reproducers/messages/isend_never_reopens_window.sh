#!/bin/bash
# Later calls of banyan_isend do not move held messages, although the receiver waits.
. "$(dirname "$0")/../support/common.sh"
compile_program isend_never_reopens_window
timeout 100 "$BANYAN" run --local-nodes 1 --ppn 64 ./isend_never_reopens_window >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

#!/bin/bash
# One sender that computes after banyan_isend blocks a receive from any rank for all other senders.
. "$(dirname "$0")/../support/common.sh"
compile_program any_receive_waits_for_idle_sender
timeout 100 "$BANYAN" run --local-nodes "${NODE_COUNT:-7}" --ppn "${PPN:-1}" ./any_receive_waits_for_idle_sender >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

#!/bin/bash
# After one poll of each source, a receiver holds one whole message of each.
. "$(dirname "$0")/../support/common.sh"
compile_program polled_sources_exceed_backlog
timeout 60 "$BANYAN" run --local-nodes 2 --ppn 32 ./polled_sources_exceed_backlog >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

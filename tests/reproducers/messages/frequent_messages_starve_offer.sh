#!/bin/bash
# A rank that receives from any rank never serves a sender with a full window while another sender's
# messages arrive less than 0.1 s apart. CONTROL=1 omits the other sender.
. "$(dirname "$0")/../support/common.sh"
compile_program frequent_messages_starve_offer
timeout 28 "$BANYAN" run --local-nodes 1 --ppn 64 ./frequent_messages_starve_offer >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

#!/bin/bash
# With large messages, a receive from any rank never serves most senders.
. "$(dirname "$0")/../support/common.sh"
compile_program any_receive_starves_senders
timeout 100 "$BANYAN" run --local-nodes "${NODE_COUNT:-9}" --ppn "${PPN:-1}" ./any_receive_starves_senders "${MESSAGE_SIZE:-10000000}" >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

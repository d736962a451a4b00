#!/bin/bash
# After a few hundred sends, the event descriptor reports neither a message nor a death.
. "$(dirname "$0")/../support/common.sh"
compile_program event_descriptor_silent_after_sends
timeout 100 "$BANYAN" run --local-nodes 3 --ppn "${PPN:-1}" ./event_descriptor_silent_after_sends >output 2>&1
cat output
grep -q FAULT output && exit 1
grep -q PASS output || exit 2

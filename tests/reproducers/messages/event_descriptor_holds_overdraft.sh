#!/bin/bash
# A blocked receive always gets its source's next message. It does not once a daemon has accepted that source's offers for computing ranks
# with event descriptors, if a pause of 1 s delays the fragments until those ranks' windows are full. CONTROL=1 omits the event descriptors.
. "$(dirname "$0")/../support/common.sh"
compile_program accepted_offer
# About three of four runs show it.
for _ in 1 2 3; do
  rm -f offered paused
  timeout 60 "$BANYAN" run --local-nodes 2 --ppn 64 ./accepted_offer </dev/null 2>&1 | tee output
  grep -q FAULT output && exit 1
  grep -q PASS output || exit 2
done

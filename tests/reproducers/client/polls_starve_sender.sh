#!/bin/bash
# A rank that only polls must get the message of a sender whose window is full. CONTROL=1 has timeouts of 20 ms.
. "$(dirname "$0")/../common.sh"
build full_window_send
modes=${MODES:-polls polls_any polls_descriptor polls_paused polls_briefly}; [ "$CONTROL" = 1 ] && modes=short_timeouts
for mode in $modes; do
  mkdir "$WORK/$mode" && cd "$WORK/$mode" || exit 2
  "$B" run --time-limit 60 --local-nodes 1 --ppn 64 ../full_window_send $mode 2>&1 | tee output
  grep -q FAULT output && exit 1
  grep -q PASS output || exit 2
done

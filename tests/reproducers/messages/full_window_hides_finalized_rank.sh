#!/bin/bash
# A send to a rank that has finalized stays pending while slow receivers hold the sender's window.
. "$(dirname "$0")/../support/common.sh"
compile_program full_window_send
for mode in finalize_before finalize_known finalize_after; do
  mkdir $mode
  (cd $mode && "$BANYAN" run --time-limit 60 --local-nodes 1 --ppn 64 ../full_window_send $mode) >>output 2>&1
done
cat output
grep -q FAULT output && exit 1
[ "$(grep -c PASS output)" = 3 ] || exit 2

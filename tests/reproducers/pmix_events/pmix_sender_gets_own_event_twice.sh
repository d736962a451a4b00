#!/bin/bash
# Rank 0 sends a PMIx event and then registers a handler for its code, which runs twice. CONTROL=1 registers first.
. "$(dirname "$0")/../support/mpi.sh"
steps=(0/notify:1 fence register:1); [ "$CONTROL" = 1 ] && steps=(register:1 fence 0/notify:1)
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  "$BANYAN" run --time-limit 25 --local-nodes 2 --ppn 1 ./pmix_steps "${steps[@]}" await:1 sleep:0.3 fence count >>output 2>&1 || exit 2
done
cat output
[ "$(grep -cw 'events=1' output)" = 6 ]

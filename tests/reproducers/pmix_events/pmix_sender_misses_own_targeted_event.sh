#!/bin/bash
# Rank 0 sends itself an event with PMIX_RANGE_CUSTOM and then registers a handler, which must get it once.
# Rank 1's later event marks the end of the delivery. CONTROL=1 registers first.
. "$(dirname "$0")/../support/mpi.sh"
steps=(0/notify:1:0 fence 0/register:1); [ "$CONTROL" = 1 ] && steps=(0/register:1 0/notify:1:0)
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library pmix_event_steps.c
  "$BANYAN" run --time-limit 60 -n 2 ./pmix_steps "${steps[@]}" fence 1/notify:1 fence 0/await:2 fence 0/count >>output || exit 2
done
cat output
[ "$(grep -cw 'events=2' output)" = 3 ]

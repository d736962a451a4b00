#!/bin/bash
# Rank 1 dies during a fence. Its local peers' next fence, which lists its participants, never returns.
# CONTROL=1 waits 1 s between the two fences.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
for attempt in 1 2 3 4 5; do
  "$BANYAN" run --time-limit 14 --on-failure continue --local-nodes 2 --ppn 3 ./pmix_steps init fence 1/sleep:1 1/kill \
    fence:0,1,2,3,4,5:first "sleep:${CONTROL:-0}" fence:0,1,2,3,4,5:second finalize >output 2>&1
  return_count=$(grep -c 'second status' output)
  [ "$return_count" = 5 ] || break
done
sort output
[ "$(grep -c 'first status' output)" = 5 ] || exit 2
echo "attempt $attempt: the second fence returned on $return_count of 5 survivors within 12 s of the death"
[ "$return_count" = 5 ]

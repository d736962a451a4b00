#!/bin/bash
# A PMIx_Get must wait 2 s for a missing key. Rank 1's get fails after 1 s, because rank 0 of the same node has waited
# 1 s for that key. The owner commits it when rank 0's get has failed. CONTROL=1 omits rank 0's get.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
first_step=0/get:2:late2; [ "$CONTROL" = 1 ] && first_step=0/sleep:2
"$BANYAN" run --time-limit 30 --local-nodes 2 --ppn 2 ./pmix_steps init put:early fence $first_step \
  1/sleep:1 1/print_time:call 1/get:2:late2 1/print_time:return \
  0/fence:0,2 2/fence:0,2 2/put:late 2/print_time:commit fence finalize >output || exit 2
cat output
grep -q 'rank 1 get late2 status=0' output && exit 0
# On a slow machine the commit can follow the whole wait. Only then may the get fail.
get_time_ms() { sed -n "s/^$1 time_ms=//p" output; }
deadline_ms=$(($(get_time_ms call) + 2000))
[ "$(get_time_ms return)" -ge $deadline_ms ] && [ "$(get_time_ms commit)" -ge $deadline_ms ]

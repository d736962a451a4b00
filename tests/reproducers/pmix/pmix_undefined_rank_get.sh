#!/bin/bash
# After a successful fence with PMIX_COLLECT_DATA, a get of a unique key with PMIX_RANK_UNDEF finds only the keys
# of the reader's own node. CONTROL=1 puts all ranks on one node.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
"$BANYAN" run --time-limit 30 --local-nodes "$([ "$CONTROL" = 1 ] && echo 1 || echo 2)" -n 4 ./pmix_steps \
  init put:key fence::fence 0/get:undefined:key1 0/get:undefined:key3 fence finalize >output 2>&1 || { cat output; exit 2; }
sort output
found_count=$(grep -c 'get key. status=0$' output)
echo "$found_count of 2 keys were readable after the fence; expected 2"
[ "$found_count" = 2 ]

#!/bin/bash
# Rank 0 gets keys with PMIX_RANK_UNDEF and a PMIX_TIMEOUT of 10 s. Meanwhile local rank 1 commits one after another key, and a
# pending fence brings one of rank 3. CONTROL=1 names the owners.
. "$(dirname "$0")/../support/mpi.sh"
owners=(undefined undefined); [ "$CONTROL" = 1 ] && owners=(1 3)
for library in system openmpi4 openmpi5; do
  build_pmix_steps $library
  for node_count in 1 2; do
    "$BANYAN" run --time-limit 30 --local-nodes $node_count -n 4 ./pmix_steps init fence 1/sleep:0.2 1/set:other:a 1/sleep:0.2 \
      1/set:local:found "0/wait:${owners[0]}:local" fence 3/sleep:0.2 3/set:fenced:found 0/start_fence:pending 1,2,3/fence \
      "0/wait:${owners[1]}:fenced" fence finalize 2>&1 | sed "s/^/$library on $node_count: /" >>output
  done
done
cat output
[ "$(grep -c 'status=0 value=found' output)" = 12 ]

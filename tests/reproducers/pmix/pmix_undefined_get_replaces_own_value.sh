#!/bin/bash
# In a job on one node, rank 0 gets a key of rank 2 with PMIX_RANK_UNDEF. Its own key then has rank 2's value.
# CONTROL=1 names the owner.
. "$(dirname "$0")/../support/mpi.sh"
[ "$CONTROL" = 1 ] && owner=2 || owner=undefined
exit_status=0
for library in system openmpi5; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 10 --local-nodes 1 --ppn 3 ./pmix_steps init 0/set:address:of_rank_0 2/set:address:of_rank_2 \
    2/set:unique:value fence "0/get:$owner:unique" 0/wait:0:address fence finalize >output 2>&1
  sed "s/^/$library: /" output
  grep -q 'get unique status=0' output || exit 2
  grep -q 'wait address status=0 value=of_rank_0' output || exit_status=1
done
exit $exit_status

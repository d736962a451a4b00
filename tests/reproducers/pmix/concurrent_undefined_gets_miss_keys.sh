#!/bin/bash
# Only for --pmix-client auto: libpmix's client has this bug.
# After a fence, rank 0 starts two PMIx_Get_nb calls with PMIX_RANK_UNDEF. Both keys exist.
# CONTROL=1 names the owners.
. "$(dirname "$0")/../support/mpi.sh"
owners=(undefined undefined); [ "$CONTROL" = 1 ] && owners=(2 3)
for library in system openmpi5; do
  build_pmix_steps $library
  "$BANYAN" run --time-limit 30 --local-nodes 2 --ppn 2 ./pmix_steps init put:key fence \
    "0/start_get:${owners[0]}:key2" "0/start_get:${owners[1]}:key3" 0/sleep:1 fence finalize >>output 2>&1 || exit 2
done
cat output
[ "$(grep -c 'status=0' output)" = 4 ]

#!/bin/bash
# With OpenPMIx 4.2, PMIx_Group_construct over one node's ranks succeeds although a member died without calling it.
# CONTROL=1 adds a member on another node.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
members=0,1; [ "$CONTROL" = 1 ] && members=0,1,2
"$BANYAN" run --time-limit 10 --on-failure continue --local-nodes 2 --ppn 2 ./pmix_steps init fence 1/kill sleep:1 \
  "$members/construct_group:group:$members" finalize >output 2>&1
sort output
grep -q 'rank 0 construct_group' output || exit 2
! grep -q 'construct_group status=0' output

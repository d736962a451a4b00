#!/bin/bash
# With OpenPMIx 4.2, a fence over a group whose members share a node returns PMIX_ERR_BAD_PARAM.
# CONTROL=1 places the two members on different nodes.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
members=0,1; [ "$CONTROL" = 1 ] && members=0,2
"$BANYAN" run --time-limit 10 --local-nodes 2 --ppn 2 ./pmix_steps init "$members/construct_group:pair:$members" \
  "$members/fence_group:pair" fence finalize >output 2>&1
sort output
[ "$(grep -c 'construct_group status=0' output)" = 2 ] || exit 2
[ "$(grep -c 'fence_group status=0' output)" = 2 ]

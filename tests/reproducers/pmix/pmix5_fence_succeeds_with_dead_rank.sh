#!/bin/bash
# With OpenPMIx 5.0, a fence that includes a dead rank returns PMIX_SUCCESS to all but one rank of each node.
# CONTROL=1 links the system's OpenPMIx 4.2.2.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps "$([ "$CONTROL" = 1 ] && echo system || echo openmpi5)"
"$BANYAN" run --time-limit 30 --on-failure continue --local-nodes 2 --ppn 4 \
  ./pmix_steps init fence 1/kill sleep:1 fence::after_death finalize >output 2>&1
sort output
[ "$(grep -c after_death output)" = 7 ] || exit 2
success_count=$(grep -c 'after_death status=0$' output)
echo "$success_count of 7 survivors got PMIX_SUCCESS from a fence that the dead rank 1 never entered; expected 0"
[ "$success_count" = 0 ]

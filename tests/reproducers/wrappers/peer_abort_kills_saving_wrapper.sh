#!/bin/bash
# Rank 1's Open MPI 5 program exits with 43 outside a fence, and its script takes 6 s to save results. Rank 0 aborts because it has
# lost that peer. Expected: the results, and status 43. CONTROL=1 saves them at once.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi5
[ "${CONTROL:-0}" = 1 ] && delay_s=0 || delay_s=6
"$BANYAN" run --local-nodes 2 --time-limit 60 sh -c './mpi_steps init ring 1/sleep:1 1/exit:43 ring finalize; status=$?
  sleep $0; touch saved.$BANYAN_RANK; exit $status' $delay_s </dev/null
case $? in 43) [ -e saved.1 ] ;; 14) exit 1 ;; *) exit 2 ;; esac

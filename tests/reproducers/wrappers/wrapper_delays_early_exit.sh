#!/bin/bash
# Known issue: see docs/known-issues.md.
# The MPI program of rank 1 exits without MPI_Finalize, and its script continues without MPI. Rank 0 waits in a barrier
# for as long as that script runs. CONTROL=1 omits the later command.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi
duration_s=60; [ "$CONTROL" = 1 ] && duration_s=0
"$BANYAN" run --time-limit 12 -n 2 sh -c "./mpi_steps init 1/exit:3 barrier finalize; sleep $duration_s"
[ $? != 124 ]

#!/bin/bash
# The MPI program of rank 1 exits without MPI_Finalize, and its script continues without MPI. Rank 0 waits in a barrier
# for as long as that script runs. CONTROL=1 omits the later command.
. "$(dirname "$0")/../mpi/mpi_common.sh"
build_mpi_steps openmpi
duration_s=60; [ "$CONTROL" = 1 ] && duration_s=0
"$B" run --time-limit 12 -n 2 sh -c "./mpi_steps init 1/exit:3 barrier finalize; sleep $duration_s"
[ $? != 124 ]

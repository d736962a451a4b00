#!/bin/bash
# With --broadcast, an Open MPI 5 program that uses sessions is ended, because the copy of libpmix has no version
# in its name. CONTROL=1 leaves out --broadcast.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps openmpi5
"$BANYAN" run --time-limit 30 $([ "$CONTROL" = 1 ] || echo --broadcast) --local-nodes 2 --ppn 2 ./mpi_steps session_open session_close
status=$?
echo "exit status $status, expected 0"
[ $status = 0 ]

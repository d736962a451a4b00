#!/bin/bash
# If a looked-up server has died, only the root of Open MPI's MPI_Comm_connect gets the error. With MPI_ERRORS_RETURN,
# mpi4py's default, the job then hangs. CONTROL=1 has a client of one rank.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls openmpi
start_tree --local-nodes 2 --ppn 2
"$BANYAN" run --tree "$TREE" -n 1 ./mpi_calls open:1 publish:1:server create:ready await:found crash >/dev/null 2>&1 &
wait_for_file ready
"$BANYAN" run --tree "$TREE" -n $([ "$CONTROL" = 1 ] && echo 1 || echo 2) --time-limit 25 \
  ./mpi_calls 0/lookup:1:server 0/create:found sleep:2 connect:1 >output 2>&1
status=$?
cat output
grep -q 'lookup:1:server status=0' output || fail_setup "the lookup failed"
echo "exit status $status"
[ $status != 124 ]

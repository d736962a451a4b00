#!/bin/bash
# After an MPI rank has run a short PMIx program, its exit without MPI_Finalize counts as a success, and the other
# ranks wait for ever. CONTROL=1 runs a program without PMIx.
. "$(dirname "$0")/../support/cross_job.sh"
build_mpi_program mpi_calls openmpi
build_pmix_program pmix_calls
subprocess=$([ "$CONTROL" = 1 ] && echo true || echo ./pmix_calls)
"$BANYAN" run -n 2 --time-limit 25 ./mpi_calls "1/run:$subprocess" 1/exit barrier >output 2>&1
status=$?
cat output
grep -q '^1/run.* status=0' output || fail_setup "the subprocess failed"
echo "exit status $status"
[ $status = 1 ]

#!/bin/bash
# Known issue: see docs/known-issues.md.
# A wrapper runs two programs of MPICH 4.0 in sequence. The first one's PMI_Finalize shuts down the inherited socket,
# and the second dies of SIGPIPE in MPI_Init. CONTROL=1 omits the first program.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps mpich
first_program=$([ "$CONTROL" = 1 ] && echo true || echo ./mpi_steps init finalize)
"$BANYAN" run --time-limit 30 -n 2 sh -c "$first_program && ./mpi_steps init barrier finalize"
exit_status=$?
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]

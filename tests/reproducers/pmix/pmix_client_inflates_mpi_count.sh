#!/bin/bash
# Rank 0 runs a PMIx client before an MPICH 5 program, and works for 1 s after MPI_Finalize. The correct job ends with status 1
# when a local peer exits. CONTROL=1 omits the PMIx client.
. "$(dirname "$0")/../support/mpi.sh"
build_pmix_steps system
build_mpi_steps mpich5
first_program=$([ "$CONTROL" = 1 ] && echo true || echo ./pmix_steps 0/init 0/finalize)
"$BANYAN" run --time-limit 20 -n 3 sh -c "$first_program && sleep 1 && ./mpi_steps init ring print:ring finalize 0/sleep:1" >output 2>&1
status=$?
cat output
[ "$(grep -c 'rank . ring' output)" = 3 ] || exit 2
echo "exit status $status, expected 0"
[ $status = 0 ]

#!/bin/bash
# Known issue: see docs/known-issues.md.
# Each rank runs two MPI programs in turn. The first one exits without MPI_Finalize on rank 1, while rank 0 waits for it in
# a barrier. Rank 1's second program then waits for rank 0, until the time limit. CONTROL=1 omits the early exit.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
early_exit=$([ "$CONTROL" = 1 ] || echo 1/exit:3)
"$BANYAN" run --time-limit 15 -n 2 sh -c \
  "./mpi_steps init barrier print:ready $early_exit barrier finalize; ./mpi_steps init finalize" >output 2>&1
exit_status=$?
cat output
[ "$(grep -c '^rank . ready' output)" = 2 ] || exit 2
echo "exit status $exit_status; 124 is the time limit"
[ $exit_status != 124 ]

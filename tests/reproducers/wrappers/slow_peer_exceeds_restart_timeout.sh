#!/bin/bash
# On all ranks, a first MPI program returns 0 without MPI_Finalize, on rank 0 after 12 s of serial work. The others wait for
# it in the second program. Nothing hangs, but the job is ended. CONTROL=1 shortens that work to 1 s.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
duration_s=$([ "$CONTROL" = 1 ] && echo 1 || echo 12)
"$BANYAN" run --time-limit 60 --local-nodes 2 --ppn 2 sh -c \
  "./mpi_steps init barrier print:prepared sleep:0.5 0/sleep:$duration_s && ./mpi_steps init ring finalize" >output 2>&1
exit_status=$?
cat output
[ "$(grep -c '^rank . prepared' output)" = 4 ] || exit 2
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]

#!/bin/bash
# On all ranks, a first MPI program returns 0 without MPI_Finalize. Rank 0 then runs a serial step of 12 s before the second
# program. No rank is still in the first program, but the job is ended. CONTROL=1 shortens the serial step to 1 s.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps "${MPI_LIBRARY:-openmpi}"
cat >job.sh <<'SCRIPT'
./mpi_steps init barrier print:prepared sleep:0.5 || exit
if [ "$BANYAN_RANK" = 0 ]; then sleep "$1"; fi
./mpi_steps init ring finalize print:finished
SCRIPT
"$BANYAN" run --time-limit 60 --local-nodes 2 --ppn 2 sh job.sh "$([ "$CONTROL" = 1 ] && echo 1 || echo 12)" >output 2>&1
exit_status=$?
cat output
[ "$(grep -c '^rank . prepared' output)" = 4 ] || exit 2
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]

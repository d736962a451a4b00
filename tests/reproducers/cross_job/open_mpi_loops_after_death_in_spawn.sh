#!/bin/bash
# Known issue: see docs/known-issues.md.
# With ULFM, the root of MPI_Comm_spawn dies after PMIx_Connect, while the ranks agree on the new communicator. The parent's
# other rank then repeats that agreement for ever. CONTROL=1 lets the root die before PMIx_Connect.
. "$(dirname "$0")/../support/mpi.sh"
directory=$MPI_DIRECTORY/openmpi5
cc -w -rdynamic "$PROGRAMS/../../system/programs/mpi/spawn_faults.c" -I"$directory/include" "$directory/lib/libmpi.so" \
  -Wl,-rpath,"$directory/lib" -o spawn_faults || exit 2
export OMPI_MCA_btl=self,tcp OMPI_MCA_coll=^ucc,han
"$BANYAN" run --local-nodes 4 --ppn 1 -n 2 --with-ft ulfm --time-limit 15 --error /dev/null \
  ./spawn_faults parent 0 "$([ "$CONTROL" = 1 ] && echo 3 || echo 4)" rank </dev/null
exit_status=$?
[ -e has_failed ] || exit 2
[ $exit_status = 0 ]

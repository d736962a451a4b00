#!/bin/bash
# Known issue: see docs/known-issues.md.
# Two MPICH 5 ranks spawn three, each on a node of its own, and all reduce over the merged communicator. That must end within 20 s.
# CONTROL=1 sets MPIR_CVAR_NOLOCAL.
. "$(dirname "$0")/../support/mpi.sh"
directory=$MPI_DIRECTORY/mpich5
cc -w -x c - -x none -I"$directory/include" "$directory/lib/libmpi.so" -Wl,-rpath,"$directory/lib" -o merge <<'END' || exit 2
#include <mpi.h>
int values[200000];
int main(int count, char** arguments) {
  MPI_Comm other_side, merged;
  MPI_Init(0, 0);
  MPI_Comm_get_parent(&other_side);
  const int is_child = other_side != MPI_COMM_NULL;
  if (!is_child) MPI_Comm_spawn(arguments[0], MPI_ARGV_NULL, 3, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &other_side, MPI_ERRCODES_IGNORE);
  MPI_Intercomm_merge(other_side, is_child, &merged);
  MPI_Allreduce(MPI_IN_PLACE, values, 200000, MPI_INT, MPI_SUM, merged);
  return MPI_Finalize();
}
END
export MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp MPIR_CVAR_NOLOCAL=${CONTROL:-0}
"$BANYAN" run --time-limit 20 --local-nodes 5 --ppn 1 --universe-size 5 -n 2 ./merge </dev/null
case $? in 0) exit 0 ;; 124) exit 1 ;; *) exit 2 ;; esac

#!/bin/bash
# Known issue: see docs/known-issues.md.
# An MPICH program spawns a child that exits with 0 before MPI_Init. It must not still wait after 5 s.
. "$(dirname "$0")/../support/mpi.sh"
library=$MPI_DIRECTORY/mpich5
cc -w -x c - -I"$library/include" -L"$library/lib" -Wl,-rpath,"$library/lib" -lmpi -o parent <<'END' || exit 2
#include <mpi.h>
int main(void) {
  MPI_Comm child;
  MPI_Init(0, 0);
  MPI_Comm_spawn("true", MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &child, MPI_ERRCODES_IGNORE);
  return MPI_Finalize();
}
END
MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp "$BANYAN" run --time-limit 5 -n 1 ./parent >run.log 2>&1
cat run.log
! grep -q 'time limit' run.log

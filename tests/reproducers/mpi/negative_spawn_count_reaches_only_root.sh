#!/bin/bash
# Known issue: see docs/known-issues.md.
# Two Open MPI ranks spawn -1 ranks. MPI_Comm_spawn must return on both within 5 s.
. "$(dirname "$0")/../support/mpi.sh"
mpicc.openmpi -w -x c - -o parent <<'END' || exit 2
#include <mpi.h>
int main(void) {
  MPI_Comm child;
  MPI_Init(0, 0);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_spawn("true", MPI_ARGV_NULL, -1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &child, MPI_ERRCODES_IGNORE);
  return MPI_Finalize();
}
END
"$BANYAN" run --time-limit 5 -n 2 ./parent >run.log 2>&1
cat run.log
! grep -q 'time limit' run.log

#!/bin/bash
# Known issue: see docs/known-issues.md.
# With --on-failure tolerate, an MPICH parent dies before its child has connected. The child must not still wait after 6 s.
. "$(dirname "$0")/../support/mpi.sh"
library=$MPI_DIRECTORY/mpich5
cc -w -x c - -I"$library/include" -L"$library/lib" -Wl,-rpath,"$library/lib" -lmpi -o program <<'END' || exit 2
#include <mpi.h>
int main(void) {
  char* arguments[] = {"-c", "sleep 1; kill -9 $(cat parent.pid); exec ./program", 0};
  MPI_Comm peer;
  MPI_Init(0, 0);
  MPI_Comm_get_parent(&peer);
  if (peer == MPI_COMM_NULL) MPI_Comm_spawn("sh", arguments, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peer, MPI_ERRCODES_IGNORE);
  return MPI_Finalize();
}
END
MPIR_CVAR_CH4_NETMOD=ofi FI_PROVIDER=tcp "$BANYAN" run --time-limit 6 --on-failure tolerate -n 1 \
  sh -c 'echo $$ >parent.pid; exec ./program' >run.log 2>&1
cat run.log
! grep -q 'time limit' run.log

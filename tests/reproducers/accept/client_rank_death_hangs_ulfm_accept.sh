#!/bin/bash
# Known issue: see docs/known-issues.md.
# A client's rank 1 dies after the PMIx_Connect of its MPI_Comm_connect, while its root lives. With ULFM, only the server's
# root returns from MPI_Comm_accept. CONTROL=1 lets that rank live.
. "$(dirname "$0")/../support/cross_job.sh"
IS_KILLED=1
cat >peer.c <<'END'
#include <mpi.h>
/* mpi.h must come first. */
#include <dlfcn.h>
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int is_killed;
/* Only times the death. */
int PMIx_Connect(const void* members, size_t member_count, const void* info, size_t info_count) {
  int (*connect)(const void*, size_t, const void*, size_t) = dlsym(RTLD_NEXT, "PMIx_Connect");
  const int status = connect(members, member_count, info, info_count);
  if (is_killed) usleep(300000), raise(SIGKILL);
  return status;
}
int main(int argc, char** argv) {
  char port[MPI_MAX_PORT_NAME] = "";
  int rank, is_success;
  MPI_Comm peer;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  if (argc == 3) {
    is_killed = rank == 1 && atoi(argv[2]);
    MPI_Comm_connect(argv[1], MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peer);
  } else {
    if (rank == 0) MPI_Open_port(MPI_INFO_NULL, port), dprintf(1, "port %s\n", port);
    is_success = MPI_Comm_accept(port, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peer) == MPI_SUCCESS;
    dprintf(1, "rank %d has returned, is_success=%d\n", rank, is_success);
    if (!is_success) MPIX_Comm_revoke(MPI_COMM_WORLD);
    MPIX_Comm_agree(MPI_COMM_WORLD, &is_success);
    dprintf(1, "rank %d has agreed\n", rank);
  }
  pause();
}
END
library=$MPI_DIRECTORY/openmpi5
cc peer.c -rdynamic -I"$library/include" "$library/lib/libmpi.so" -Wl,-rpath,"$library/lib" -o peer || exit 2
export OMPI_MCA_coll=^ucc,han
ulimit -c 0
is_control && IS_KILLED=0
start_tree --local-nodes 1 --ppn 4
"$BANYAN" run --tree "$TREE" -n 2 --with-ft ulfm --time-limit 100 ./peer >output 2>&1 &
wait_until grep -q '^port ' output
"$BANYAN" run --tree "$TREE" -n 2 --with-ft ulfm --time-limit 100 ./peer "$(sed -n 's/^port //p' output)" $IS_KILLED &>/dev/null &
have_ranks_agreed() { [ "$(grep -c 'has agreed' output)" = 2 ]; }
is_decided() { have_ranks_agreed || grep -q 'Segmentation fault' output; }
poll_command 12 is_decided
grep '^rank\|Segmentation fault' output
have_ranks_agreed

#!/bin/bash
# A spawn that waits for the slots of an exiting child is refused if Ctrl-Z stops the job for 5 s, which aborts an MPI job.
# CONTROL=1 does not suspend the job.
. "$(dirname "$0")/../support/mpi.sh"
cat >respawn.c <<'C'
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  MPI_Comm peer;
  MPI_Init(NULL, NULL);
  MPI_Comm_get_parent(&peer);
  if (peer != MPI_COMM_NULL) {
    MPI_Comm_disconnect(&peer);
    for (int step = 0; step < 150; ++step) usleep(10000);  /* saves its results */
    return MPI_Finalize();
  }
  for (int round = 0; round < 2; ++round) {
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &peer, MPI_ERRCODES_IGNORE);
    MPI_Comm_disconnect(&peer);
    fclose(fopen("disconnected", "w"));
  }
  return MPI_Finalize();
}
C
mpicc.openmpi respawn.c -o respawn || exit 2
"$BANYAN" run --local-nodes 1 --ppn 2 -n 1 --time-limit 60 ./respawn </dev/null &
launcher_pid=$!
wait_until test -e disconnected
sleep 0.2
[ "$CONTROL" = 1 ] || { kill -TSTP $launcher_pid; sleep 6; kill -CONT $launcher_pid; }
wait $launcher_pid || exit 1

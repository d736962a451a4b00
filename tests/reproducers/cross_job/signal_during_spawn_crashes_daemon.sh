#!/bin/bash
# On a resident tree, ending an Open MPI job that waits in MPI_Comm_spawn crashes the daemon of its rank 0.
# CONTROL=1 lets the child outlive the parent by 1 s instead of milliseconds.
. "$(dirname "$0")/../support/mpi.sh"
cat >spawn.c <<'C'
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static int exit_delay_ms;
static void handle_signal(int signal_number) {
  usleep(exit_delay_ms * 1000);
  write(STDOUT_FILENO, "ending\n", 7);
  _exit(1);
}
int main(int argc, char** argv) {
  if (argc == 3) { /* the child, which has not yet reached MPI_Init */
    exit_delay_ms = atoi(argv[1]);
    signal(SIGTERM, handle_signal);
    fclose(fopen("spawned", "w"));
    pause();
  }
  MPI_Init(NULL, NULL);
  exit_delay_ms = atoi(getenv("BANYAN_RANK")) == 0 ? 15 : 0;
  signal(SIGTERM, handle_signal);
  MPI_Comm child;
  MPI_Comm_spawn(argv[0], (char*[]){argv[1], "child", NULL}, 1, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &child, MPI_ERRCODES_IGNORE);
}
C
mpicc.openmpi -w spawn.c -o spawn || exit 2
"$BANYAN" start --local-nodes 3 --ppn 8 --tree spawn.tree || exit 2
for delay_ms in 25 35 20 30; do
  [ "$CONTROL" = 1 ] && delay_ms=1000
  rm -f spawned
  "$BANYAN" run --tree spawn.tree -n 2 --job-name spawner --time-limit 30 ./spawn $delay_ms </dev/null >/dev/null 2>&1 &
  launcher_pid=$!
  wait_until test -e spawned
  sleep 0.2
  kill -STOP $launcher_pid # unconsumed output widens the race, which also occurs without it
  "$BANYAN" kill --tree spawn.tree --name spawner &
  sleep 0.3
  kill -CONT $launcher_pid
  wait
  sleep 1
  ! grep '"node_failed"' spawn.tree.log || exit 1
done

#!/bin/bash
# Known issue: see docs/known-issues.md.
# A wrapper clears the environment of two MPICH ranks. Each then runs as a job of size 1, with status 0.
# CONTROL=1 keeps the environment.
. "$(dirname "$0")/../support/mpi.sh"
cat >size.c <<'END'
#include <mpi.h>
#include <stdio.h>
int main(void) {
  int size = 0;
  MPI_Init(NULL, NULL);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  printf("size=%d\n", size);
  return MPI_Finalize();
}
END
mpicc.mpich size.c -o size || exit 2
clear_option=-i; [ "$CONTROL" = 1 ] && clear_option=
"$BANYAN" run --time-limit 20 -n 2 env $clear_option UCX_NET_DEVICES=lo FI_TCP_IFACE=lo ./size >output 2>&1
exit_status=$?
cat output
echo "exit status $exit_status; expected size=2 or a failure"
[ $exit_status != 0 ] || ! grep -q size=1 output

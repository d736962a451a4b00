#!/bin/bash
# An Open MPI client connects to the port of a server that has ended. It must not still wait after 10 s.
. "$(dirname "$0")/../support/mpi.sh"
mpicc.openmpi -w -x c - -o port <<'END' || exit 2
#include <mpi.h>
#include <stdio.h>
int main(int count, char** arguments) {
  char port[MPI_MAX_PORT_NAME];
  MPI_Comm server;
  MPI_Init(0, 0);
  MPI_Open_port(MPI_INFO_NULL, port);
  puts(port);
  if (count > 1) MPI_Comm_connect(arguments[1], MPI_INFO_NULL, 0, MPI_COMM_WORLD, &server);
  return MPI_Finalize();
}
END
"$BANYAN" run --time-limit 14 --members 2 -n 2 bash -c '
  [ "$BANYAN_MEMBER_INDEX" = 0 ] && { ./port >port.new && mv port.new port.txt; exit; }
  until [ -e port.txt ]; do sleep 0.1; done
  exec ./port "$(cat port.txt)"' >run.log 2>&1
cat run.log
[ -s port.txt ] || exit 2
! grep -q 'time limit' run.log

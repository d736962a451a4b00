#!/bin/bash
# Each rank runs two MPICH 5 programs in turn, and both call MPI_Finalize. Rank 0's first program then replaces itself with
# a serial tool. The second program is killed 10 s after its MPI_Init has succeeded, with a false message.
# CONTROL=1 returns from main in place of the exec.
. "$(dirname "$0")/../support/mpi.sh"
build_mpi_steps mpich5
cat >prepare.c <<'END'
#include <mpi.h>
#include <unistd.h>
int main(int argument_count, char** arguments) {
  int rank;
  MPI_Init(NULL, NULL);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Finalize();
  return rank == 0 && argument_count > 1 ? execvp(arguments[1], arguments + 1) : 0;
}
END
library=$MPI_DIRECTORY/mpich5
cc prepare.c -I"$library/include" "$library/lib/libmpi.so" -Wl,-rpath,"$library/lib" -o prepare || exit 2
tool=$([ "$CONTROL" = 1 ] || echo true)
"$BANYAN" run --time-limit 60 --local-nodes 2 --ppn 2 sh -c \
  "./prepare $tool && ./mpi_steps init ring print:initialized sleep:12 ring finalize print:finished" >output 2>&1
exit_status=$?
cat output
[ "$(grep -c '^rank . initialized' output)" = 4 ] || exit 2
echo "exit status $exit_status, expected 0"
[ $exit_status = 0 ]

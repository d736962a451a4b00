#!/bin/bash
# With Intel MPI, MPI_Abort loses the buffer of a regular file if the flush of a stream that was opened later, here a
# pipe to a slow reader, takes more than 2 s. CONTROL=1 lets the reader start at once.
. "$(dirname "$0")/../support/mpi.sh"
cat >model.c <<'END'
#include <mpi.h>
#include <stdio.h>
int main(int argument_count, char** arguments) {
  MPI_Init(NULL, NULL);
  fputs("the reason for the abort\n", fopen("log", "w"));
  FILE* filter = popen(arguments[argument_count - 1], "w");
  for (int index = 0; index < 66000; ++index) fputc('x', filter);
  return MPI_Abort(MPI_COMM_WORLD, 7);
}
END
cc model.c -I"$MPI_DIRECTORY/mpich5/include" "$MPI_DIRECTORY/intel/lib/libmpi.so" \
  -Wl,-rpath,"$MPI_DIRECTORY/intel/lib" -o model || exit 2
build_mpi_steps intel
"$BANYAN" run --time-limit 30 -n 1 ./model "sleep $([ "$CONTROL" = 1 ] && echo 0 || echo 3); cat >data" : \
  -n 1 ./mpi_steps init sleep:30
[ $? = 7 ] || exit 2
wc -c log data
[ -s log ]

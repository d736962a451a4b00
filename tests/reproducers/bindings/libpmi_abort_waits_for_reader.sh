#!/bin/bash
# With Intel MPI, MPI_Abort ends nothing while another thread is blocked in fgets, because libpmi's PMI_Abort
# locks every stream before it sends the request. CONTROL=1 starts no thread.
. "$(dirname "$0")/../support/mpi.sh"
cat > model.c <<'END'
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static void* read_line(void* stream) { static char line[80]; return fgets(line, sizeof line, stream); }
int main(int argument_count, char** arguments) {
  int rank, thread_level, descriptors[2];
  pthread_t thread;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    fputs("buffered\n", fopen("log", "w"));
    if (pipe(descriptors) != 0) return 99;
    if (argument_count > 1) pthread_create(&thread, NULL, read_line, fdopen(descriptors[0], "r"));
    usleep(300000);
    MPI_Abort(MPI_COMM_WORLD, 7);
  }
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
END
cc -pthread model.c -I"$MPI_DIRECTORY/mpich5/include" "$MPI_DIRECTORY/intel/lib/libmpi.so" \
  -Wl,-rpath,"$MPI_DIRECTORY/intel/lib" -o model || exit 2
"$BANYAN" run --time-limit 15 -n 2 ./model $([ "$CONTROL" = 1 ] || echo with_thread)
exit_status=$?
echo "exit status $exit_status, expected 7"
case $exit_status in 7) grep -x buffered log ;; 124) exit 1 ;; *) exit 2 ;; esac

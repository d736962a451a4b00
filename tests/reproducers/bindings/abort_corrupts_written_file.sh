#!/bin/bash
# With Intel MPI, MPI_Abort corrupts a file that another thread writes with fprintf: libpmi's PMI_Abort flushes the stream
# without its lock, so records appear twice or are missing in the middle. CONTROL=1 joins the thread before the abort.
. "$(dirname "$0")/../support/mpi.sh"
cat >model.c <<'END'
#include <mpi.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
static _Atomic int is_stopped;
static void* write_records(void* stream) {
  for (int index = 1; !is_stopped; ++index) fprintf(stream, "%d\n", index);
  return NULL;
}
int main(int argument_count, char** arguments) {
  int rank, thread_level;
  pthread_t thread;
  MPI_Init_thread(NULL, NULL, MPI_THREAD_FUNNELED, &thread_level);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (rank == 0) {
    pthread_create(&thread, NULL, write_records, fopen("records", "w"));
    usleep(30000);
    if (argument_count > 1) is_stopped = 1, pthread_join(thread, NULL);
    MPI_Abort(MPI_COMM_WORLD, 7);
  }
  pause();
}
END
cc -pthread model.c -I"$MPI_DIRECTORY/mpich5/include" "$MPI_DIRECTORY/intel/lib/libmpi.so" \
  -Wl,-rpath,"$MPI_DIRECTORY/intel/lib" -o model || exit 2
corrupt_count=0
for _ in $(seq 20); do
  "$BANYAN" run --time-limit 30 --bind-to none -n 2 ./model $([ "$CONTROL" = 1 ] && echo join) >output 2>&1
  [ $? = 7 ] || { cat output; exit 2; }
  # The last record may be incomplete.
  sed '$d' records | awk '$0 != NR { print "line " NR " is " $0; exit 1 }' || corrupt_count=$((corrupt_count + 1))
done
echo "$corrupt_count of 20 files are corrupt"
[ $corrupt_count = 0 ]

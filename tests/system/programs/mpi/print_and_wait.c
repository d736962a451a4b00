// Prints lines without flushing, creates the file ready.RANK, and waits for a signal.
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  puts("before");
  MPI_Init(NULL, NULL);
  puts("after");
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  char path[32];
  snprintf(path, sizeof path, "ready.%d", rank);
  fclose(fopen(path, "w"));
  pause();
  return 0;
}

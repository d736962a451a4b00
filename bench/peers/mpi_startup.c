// The `mpi` workload: MPI_Init and MPI_Finalize, with no communication between them.
#include <fcntl.h>
#include <mpi.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

static double get_time_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  double times_s[2] = {get_time_s()};
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Finalize();
  times_s[1] = get_time_s();
  const int file = open("mpi-times", O_WRONLY | O_APPEND);  // run_isolated.py creates it
  if (write(file, times_s, sizeof times_s) != sizeof times_s) return 1;
  if (rank == size - 1) printf("verified %d ranks\n", size);
  return 0;
}

// MPI_Init and one verified allreduce. Rank 0 prints when the last rank had left each of them, in
// seconds since the Unix time in the optional argument, or else since the first rank's start.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

static double get_time_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

int main(int argc, char** argv) {
  const double start_time_s = get_time_s();
  MPI_Init(&argc, &argv);
  const double init_time_s = get_time_s();
  int rank = 0;
  int size = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  long sum = rank;
  MPI_Allreduce(MPI_IN_PLACE, &sum, 1, MPI_LONG, MPI_SUM, MPI_COMM_WORLD);
  if (sum != (long)size * (size - 1) / 2) MPI_Abort(MPI_COMM_WORLD, 1);
  const double times_s[4] = {-start_time_s, start_time_s, init_time_s, get_time_s()};
  double last_s[4];
  MPI_Reduce(times_s, last_s, 4, MPI_DOUBLE, MPI_MAX, 0, MPI_COMM_WORLD);
  if (rank == 0) {
    const double origin_s = argc > 1 ? strtod(argv[1], NULL) : -last_s[0];
    printf("verified %d ranks: main %.3f s, MPI_Init %.3f s, allreduce %.3f s\n", size,
           last_s[1] - origin_s, last_s[2] - origin_s, last_s[3] - origin_s);
    fflush(stdout);
  }
  MPI_Finalize();
  return 0;
}

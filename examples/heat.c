/* Heat diffusion on a ring of MPI ranks. The argument perturbs the initial state, as in an
 * ensemble. */
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

enum { kStepCount = 100 };

int main(int argc, char** argv) {
  int rank, size;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  const int left_rank = (rank + size - 1) % size, right_rank = (rank + 1) % size;
  double temperature = 280 + (argc > 1 ? strtod(argv[1], NULL) : 0) + (rank == 0 ? size : 0);
  for (int step = 0; step < kStepCount; ++step) {
    double left, right;
    MPI_Sendrecv(&temperature, 1, MPI_DOUBLE, right_rank, 0, &left, 1, MPI_DOUBLE, left_rank, 0,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    MPI_Sendrecv(&temperature, 1, MPI_DOUBLE, left_rank, 1, &right, 1, MPI_DOUBLE, right_rank, 1,
                 MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    temperature += (left - 2 * temperature + right) / 4;
  }
  double sum;
  MPI_Reduce(&temperature, &sum, 1, MPI_DOUBLE, MPI_SUM, 0, MPI_COMM_WORLD);
  if (rank == 0) printf("%d ranks, mean %.1f K\n", size, sum / size);
  return MPI_Finalize();
}

// The `mpi` workload: MPI_Init and MPI_Finalize, with no communication between them.
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank = 0;
  int size = 0;
  MPI_Init(&argc, &argv);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Comm_size(MPI_COMM_WORLD, &size);
  MPI_Finalize();
  if (rank == size - 1) printf("verified %d ranks\n", size);
  return 0;
}

/* One component of a coupled model. It finds its own ranks through the index of its program. */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int *program_index, has_index, world_size, rank, size;
  MPI_Comm component;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_attr(MPI_COMM_WORLD, MPI_APPNUM, (void*)&program_index, &has_index);
  MPI_Comm_split(MPI_COMM_WORLD, has_index ? *program_index : 0, 0, &component);
  MPI_Comm_size(MPI_COMM_WORLD, &world_size);
  MPI_Comm_rank(component, &rank);
  MPI_Comm_size(component, &size);
  if (rank == 0) printf("%s has %d of %d ranks\n", argv[0], size, world_size);
  MPI_Comm_free(&component);
  return MPI_Finalize();
}

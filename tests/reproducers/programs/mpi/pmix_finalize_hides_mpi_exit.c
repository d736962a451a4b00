// Without an argument, each rank opens and closes a PMIx session after MPI_Init. Rank 1 then exits
// with 0, while the others wait for it in MPI_Barrier.
#include <mpi.h>
#include <pmix.h>

int main(int argument_count, char** arguments) {
  int rank = 0;
  MPI_Init(&argument_count, &arguments);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  if (argument_count == 1) {
    pmix_proc_t self;
    if (PMIx_Init(&self, NULL, 0) != PMIX_SUCCESS) return 2;
    PMIx_Finalize(NULL, 0);
  }
  if (rank == 1) return 0;
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}

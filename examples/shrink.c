/* Rank 1 crashes, and the others continue without it. Needs ULFM, as in Open MPI 5. */
#include <mpi.h>
/* mpi.h must come first. */
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>

int main(int argc, char** argv) {
  int rank, survivor_count;
  const int one = 1;
  MPI_Comm survivors;
  MPI_Init(&argc, &argv);
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  MPI_Barrier(MPI_COMM_WORLD);
  if (rank == 1) raise(SIGKILL);
  /* The revocation releases the ranks that wait for a survivor. */
  if (MPI_Barrier(MPI_COMM_WORLD) != MPI_SUCCESS) MPIX_Comm_revoke(MPI_COMM_WORLD);
  MPIX_Comm_shrink(MPI_COMM_WORLD, &survivors);
  MPI_Allreduce(&one, &survivor_count, 1, MPI_INT, MPI_SUM, survivors);
  if (rank == 0) printf("%d survivors\n", survivor_count);
  MPI_Comm_free(&survivors);
  return MPI_Finalize();
}

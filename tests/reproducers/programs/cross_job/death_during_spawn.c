/* Usage: death_during_spawn before|during|child|early_child. The last rank dies before or during a
   spawn, or the first child's rank 1 dies while it connects, or before its MPI_Init. The survivors
   shrink their communicator, and repeat the spawn until it succeeds. Needs ULFM. */
#include <mpi.h>
/* mpi.h must come first. */
#include <mpi-ext.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm survivors = MPI_COMM_WORLD, intercommunicator;
  int rank, size;
  const int has_child_death = strstr(argv[1], "child") != NULL;
  if (argc == 3 && strcmp(argv[2], "0") == 0) { /* the first child */
    const int is_victim = has_child_death && strcmp(getenv("PMIX_RANK"), "1") == 0;
    if (is_victim && *argv[1] == 'e') sleep(1), raise(SIGKILL);
    if (is_victim) alarm(4);
    if (!has_child_death) sleep(3);
  }
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&intercommunicator);
  if (intercommunicator == MPI_COMM_NULL) {
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &size);
    MPI_Barrier(MPI_COMM_WORLD);
    const int dies_before = strcmp(argv[1], "before") == 0;
    if (rank == size - 1 && !has_child_death) dies_before ? raise(SIGKILL) : alarm(1);
    if (dies_before) sleep(2);
    for (int is_success = 0, attempt = 0; !is_success && attempt < 3; ++attempt) {
      MPIX_Comm_shrink(survivors, &survivors);
      char* arguments[] = {argv[1], attempt == 0 ? "0" : "1", NULL};
      if (has_child_death && attempt == 0 && rank == 1)
        sleep(7); /* the child waits for this rank */
      const int status = MPI_Comm_spawn(argv[0], arguments, 2, MPI_INFO_NULL, 0, survivors,
                                        &intercommunicator, MPI_ERRCODES_IGNORE);
      is_success = status == MPI_SUCCESS;
      if (!is_success) MPIX_Comm_revoke(survivors);
      if (MPIX_Comm_agree(survivors, &is_success) != MPI_SUCCESS) is_success = 0;
      if (rank == 0) printf("attempt %d: %s\n", attempt, is_success ? "replaced" : "failed");
      fflush(stdout);
    }
  }
  MPI_Barrier(intercommunicator);
  return MPI_Finalize();
}

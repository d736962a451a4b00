/* Usage: child_root_death late|early. Spawns two ranks, and ends after the call has failed. The
   child's rank 0 dies in MPI_Init while it waits for its parent, or before MPI_Init. */
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  const int is_child = argc == 3;
  if (is_child && strcmp(getenv("PMIX_RANK"), "0") == 0) {
    fclose(fopen("child_started", "w"));
    if (strcmp(argv[1], "early") == 0) sleep(1), raise(SIGKILL);
    alarm(5);
  }
  MPI_Init(&argc, &argv);
  if (is_child) return MPI_Finalize();
  FILE* file = fopen("parent_pid", "w");
  fprintf(file, "%d\n", getpid());
  fclose(file);
  char* arguments[] = {argv[1], "child", NULL};
  MPI_Comm intercommunicator;
  MPI_Comm_set_errhandler(MPI_COMM_WORLD, MPI_ERRORS_RETURN);
  const int status = MPI_Comm_spawn(argv[0], arguments, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD,
                                    &intercommunicator, MPI_ERRCODES_IGNORE);
  printf("the spawn returned %d\n", status);
  return MPI_Finalize();
}

/* Usage: spawn_with_path DIRECTORY. Spawns the program "worker" with that directory as the info key
 * "path". */
#include <mpi.h>
#include <stdio.h>
#include <unistd.h>

int main(int argc, char** argv) {
  MPI_Comm intercommunicator;
  MPI_Info info;
  char path[4096] = "";
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&intercommunicator);
  if (intercommunicator == MPI_COMM_NULL) {
    MPI_Info_create(&info);
    MPI_Info_set(info, "path", argv[1]);
    MPI_Comm_spawn("worker", MPI_ARGV_NULL, 1, info, 0, MPI_COMM_WORLD, &intercommunicator,
                   MPI_ERRCODES_IGNORE);
  } else if (readlink("/proc/self/exe", path, sizeof(path) - 1) > 0) {
    printf("the child runs %s\n", path);
  }
  MPI_Comm_disconnect(&intercommunicator);
  return MPI_Finalize();
}

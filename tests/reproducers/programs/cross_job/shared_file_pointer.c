/* Spawns two ranks, and writes a file through the shared file pointer of the merged communicator.
 */
#include <mpi.h>
#include <stdio.h>

int main(int argc, char** argv) {
  MPI_Comm intercommunicator, merged;
  MPI_File file;
  int rank;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&intercommunicator);
  const int is_child = intercommunicator != MPI_COMM_NULL;
  if (!is_child)
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, 2, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &intercommunicator,
                   MPI_ERRCODES_IGNORE);
  MPI_Intercomm_merge(intercommunicator, is_child, &merged);
  MPI_Comm_rank(merged, &rank);
  if (rank == 0) puts("merged"), fflush(stdout);
  MPI_File_open(merged, "ranks", MPI_MODE_CREATE | MPI_MODE_WRONLY, MPI_INFO_NULL, &file);
  MPI_File_write_shared(file, &rank, 1, MPI_INT, MPI_STATUS_IGNORE);
  MPI_File_close(&file);
  MPI_Comm_free(&merged);
  MPI_Comm_disconnect(&intercommunicator);
  return MPI_Finalize();
}

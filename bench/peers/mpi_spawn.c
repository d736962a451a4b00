// Usage: mpi_spawn COUNT. One rank spawns COUNT ranks, and verifies a reduction over them. It
// prints the time from its call of MPI_Comm_spawn to that result.
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  MPI_Comm peers;
  MPI_Init(&argc, &argv);
  MPI_Comm_get_parent(&peers);
  if (peers != MPI_COMM_NULL) {
    int rank;
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    const int summand = rank + 1;
    MPI_Reduce(&summand, NULL, 1, MPI_INT, MPI_SUM, 0, peers);
  } else {
    const int child_count = argc > 1 ? (int)strtol(argv[1], NULL, 10) : 1;
    int sum = 0;
    const double start_time_s = MPI_Wtime();
    MPI_Comm_spawn(argv[0], MPI_ARGV_NULL, child_count, MPI_INFO_NULL, 0, MPI_COMM_WORLD, &peers,
                   MPI_ERRCODES_IGNORE);
    MPI_Reduce(NULL, &sum, 1, MPI_INT, MPI_SUM, MPI_ROOT, peers);
    if (sum != child_count * (child_count + 1) / 2) MPI_Abort(MPI_COMM_WORLD, EXIT_FAILURE);
    printf("spawn_ms %.3f\nverified %d ranks\n", 1e3 * (MPI_Wtime() - start_time_s),
           child_count + 1);
  }
  // MPICH's children could otherwise exit while their parent is still mapping their memory.
  MPI_Barrier(peers);
  MPI_Comm_disconnect(&peers);
  return MPI_Finalize();
}

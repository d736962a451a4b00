#include "../client_common.h"

#include <mpi.h>

static void run_mpi_phase(void) {
  if (is_control()) return;
  MPI_Init(NULL, NULL);
  MPI_Barrier(MPI_COMM_WORLD);
  MPI_Finalize();
}

/* "mpi_last": a libbanyan phase, then an MPI phase. "mpi_first": the reverse, and rank 1 dies in
 * the second. */
int main(int argc, char** argv) {
  const int is_mpi_first = strcmp(argv[1], "mpi_first") == 0;
  if (is_mpi_first) run_mpi_phase();
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (is_mpi_first) {
    if (job.rank == 1) raise(SIGKILL);
    CHECK(banyan_wait_for_failure(0, -1));
    sleep(8);
  }
  CHECK(banyan_finalize());
  if (!is_mpi_first) run_mpi_phase();
  if (job.rank == 0) printf("rank 0 has finished\n");
}

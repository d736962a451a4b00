// Rank 0 prints what MPI_Init and MPI_Finalize have cost it. With an argument, the last rank enters
// MPI_Init that many milliseconds late, and enters MPI_Finalize with a large send that is still
// pending.
#define _GNU_SOURCE
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

static double get_time_s(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return (double)time.tv_sec + (double)time.tv_nsec / 1e9;
}

static long count_read_bytes(void) {
  long count = -1;
  FILE* file = fopen("/proc/self/io", "r");
  if (file == NULL || fscanf(file, "rchar: %ld", &count) != 1) exit(99);
  fclose(file);
  return count;
}

static void leave_pending_send(int rank, int sender) {
  static char message[8 << 20];
  if (rank == sender) {
    MPI_Request request;
    MPI_Isend(message, sizeof message, MPI_CHAR, 0, 0, MPI_COMM_WORLD, &request);
    MPI_Request_free(&request);
  } else if (rank == 0) {
    MPI_Recv(message, sizeof message, MPI_CHAR, sender, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
  }
}

int main(int argc, char** argv) {
  const int rank = atoi(getenv("PMIX_RANK"));
  const int last_rank = atoi(getenv("PMI_SIZE")) - 1;
  if (argc > 1 && rank == last_rank) usleep(1000 * atoi(argv[1]));
  MPI_Init(&argc, &argv);
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  const long read_bytes = count_read_bytes();
  if (argc > 1) leave_pending_send(rank, last_rank);
  const double start_time_s = get_time_s();
  MPI_Finalize();
  if (rank == 0) printf("%ld %ld %f\n", usage.ru_nvcsw, read_bytes, get_time_s() - start_time_s);
  return 0;
}

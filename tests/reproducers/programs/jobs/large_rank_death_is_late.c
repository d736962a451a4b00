/* Rank 1 touches argv[1] MiB and gets SIGKILL, or exits with status argv[2] before
   banyan_finalize. Rank 0 waits in a fence, and the others compute. */
#include "../client_common.h"

#include <sys/mman.h>

int main(int argc, char** argv) {
  const banyan_job_info_t job = initialize_rank();
  if (job.rank == 1 && argc > 1) {
    const size_t size = atol(argv[1]) * MIB;
    char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) banyan_abort(2, "mmap failed");
    madvise(memory, size, MADV_NOHUGEPAGE);
    memset(memory, 1, size);
  }
  CHECK(banyan_fence(NULL, NULL));
  const double start_time_s = get_time_s();
  if (job.rank == 1 && argc > 2) return atoi(argv[2]);
  if (job.rank == 1) raise(SIGKILL);
  if (job.rank == 0 && banyan_fence(NULL, NULL) == BANYAN_ERR_RANKS_LOST) {
    const double delay_s = get_time_s() - start_time_s;
    printf("%sthe fence failed after %.1f s\n", delay_s > 10 ? "BUG: " : "", delay_s);
  }
  while (banyan_wait_for_failure(0, 0) == BANYAN_ERR_TIMEOUT) {
    for (const double end_time_s = get_time_s() + 0.01; get_time_s() < end_time_s;) continue;
  }
  banyan_finalize();
  return 0;
}

#include "../client_common.h"

/* Ranks 2 and 3 are on node 1. Rank 2 finalizes and exits with 0. After 2 s, rank 3 kills its
 * daemon. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 3) {
    sleep(2);
    kill(is_control() ? getpid() : atoi(getenv("BANYAN_DAEMON_PID")), SIGKILL);
    pause();
  }
  if (job.rank == 0) {
    CHECK(banyan_wait_for_failure(0, 20000));
    banyan_rank_set_t dead_ranks;
    CHECK(banyan_get_dead_ranks(&dead_ranks, NULL));
    const banyan_rank_range_t range = dead_ranks.ranges[0];
    printf("%s dead set: %u-%u; expected 3-3\n", range.first == 3 ? "PASS" : "FAULT", range.first,
           range.first + range.count - 1);
  }
  CHECK(banyan_finalize());
}

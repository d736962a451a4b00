/* Prints "ready RANK DAEMON_PID", then "dead RANK MONOTONIC_SECONDS DEAD_RANK_COUNT" for each
   change of the dead set. Runs until it is killed or disconnected. */
#include <banyan.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  banyan_job_info_t info;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&info) != BANYAN_OK) return 1;
  setvbuf(stdout, NULL, _IOLBF, 0);
  printf("ready %u %d\n", info.rank, getppid());
  uint64_t epoch = 0;
  while (banyan_wait_for_failure(epoch, -1) == BANYAN_OK) {
    banyan_rank_set_t dead_ranks;
    if (banyan_get_dead_ranks(&dead_ranks, &epoch) != BANYAN_OK) break;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    uint32_t dead_rank_count = 0;
    for (size_t index = 0; index < dead_ranks.range_count; ++index) {
      dead_rank_count += dead_ranks.ranges[index].count;
    }
    banyan_free_rank_set(&dead_ranks);
    printf("dead %u %ld.%09ld %u\n", info.rank, now.tv_sec, now.tv_nsec, dead_rank_count);
  }
  return 1;
}

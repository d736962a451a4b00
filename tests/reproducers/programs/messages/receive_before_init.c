/* Rank 0 receives one message from rank 1. Then both make the calls that argv[1] selects:
   "fence": five fences; "dead_ranks": banyan_get_dead_ranks; "poll": a receive with a timeout of 0.
 */
#include <banyan.h>
#include <stdio.h>
#include <string.h>
#include <time.h>

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int argc, char** argv) {
  banyan_job_info_t info;
  banyan_message_t message;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  if (info.rank == 0 ? banyan_recv(1, BANYAN_NO_TIMEOUT, &message) : banyan_send(0, 0, "", 1, NULL))
    return 2;
  if (banyan_fence(NULL, NULL)) return 2;

  for (int index = 0; index < 5 && strcmp(argv[1], "fence") == 0; ++index) {
    if (banyan_fence(NULL, NULL)) return 2;
  }
  if (strcmp(argv[1], "dead_ranks") == 0) {
    banyan_rank_set_t dead_ranks;
    uint64_t epoch;
    if (banyan_get_dead_ranks(&dead_ranks, &epoch)) return 2;
  }
  if (strcmp(argv[1], "poll") == 0) {
    const double start_time = get_time();
    for (int index = 0; index < 3; ++index) banyan_recv(BANYAN_ANY_RANK, 0, &message);
    const double duration = get_time() - start_time;
    if (duration > 2) {
      printf("rank %u: 3 polls took %.1f s\n", info.rank, duration);
      return 3;
    }
  }
  return banyan_finalize() ? 2 : 0;
}

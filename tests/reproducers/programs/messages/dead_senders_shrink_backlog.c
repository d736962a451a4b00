#include "../client_common.h"

/* Ranks 2 and above die within a 1 MiB send to rank 0 and one to rank 1. Ranks 0 and 1 then hold no
   receivable message, and send each other 14 MiB before they receive. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  void* data = calloc(16, MIB);
  banyan_message_t message;
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank >= 2) {
    banyan_request_t request;
    if (!is_control()) CHECK(banyan_isend(0, 0, data, MIB, &request));
    usleep(300000);
    if (!is_control()) CHECK(banyan_isend(1, 0, data, MIB, &request));
    sleep(2);
    raise(SIGKILL);
  }
  for (uint32_t dead_count = 0; dead_count < job.rank_count - 2;) {
    banyan_rank_set_t dead_ranks;
    banyan_wait_for_failure(UINT64_MAX, 100);
    CHECK(banyan_get_dead_ranks(&dead_ranks, NULL));
    dead_count = dead_ranks.range_count == 1 ? dead_ranks.ranges[0].count : 0;
  }
  while (banyan_recv(BANYAN_ANY_RANK, 500, &message) != BANYAN_ERR_TIMEOUT) {
  }
  CHECK(banyan_fence(&(banyan_rank_set_t){&(banyan_rank_range_t){0, 2}, 1}, NULL));
  printf("rank %u has no message to receive, and starts the exchange\n", job.rank);
  for (int index = 0; index < 14; ++index) CHECK(banyan_send(1 - job.rank, 0, data, MIB, NULL));
  for (int index = 0; index < 14; ++index) CHECK(banyan_recv(1 - job.rank, -1, &message));
  printf("PASS rank %u has finished the exchange\n", job.rank);
  banyan_finalize();
}

/* Ranks 0 and 1 have a fence over {0, 1} and a shrink over all ranks. Rank 0 enters the fence
   before the shrink, and rank 1 after it. Rank 2 is killed, except with CONTROL=1. */
#include "../client_common.h"

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t range = {0, 2};
  const banyan_rank_set_t subset = {&range, 1};
  banyan_request_t request = 0;
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 2 && !is_control()) raise(SIGKILL);
  if (job.rank == 0) CHECK(banyan_ifence(&subset, &request));
  const banyan_status_t shrink_status = banyan_shrink(NULL, NULL);
  if (job.rank == 1) CHECK(banyan_ifence(&subset, &request));
  if (job.rank < 2) {
    const banyan_status_t fence_status = banyan_wait(request, BANYAN_NO_TIMEOUT);
    printf("%srank %u: shrink: %s; subset fence: %s\n",
           shrink_status == BANYAN_OK && fence_status == BANYAN_OK ? "" : "BUG: ", job.rank,
           banyan_strerror(shrink_status), banyan_strerror(fence_status));
  }
  banyan_finalize();
  return 0;
}

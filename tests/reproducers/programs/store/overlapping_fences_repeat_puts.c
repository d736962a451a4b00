#include "../client_common.h"

enum { kFenceCount = 400, kValueSize = 1000, kRankCount = 32 };

/* Each rank puts a value before each of its nonblocking fences. Each fence omits another pair of
   ranks. Rank 0 prints its daemon's peak memory. */
int main(void) {
  static banyan_request_t requests[kFenceCount];
  static char value[kValueSize];
  const banyan_job_info_t job = initialize_rank();
  int request_count = 0;
  for (int index = 0; index < kFenceCount; ++index) {
    const banyan_rank_t first = index % kRankCount;
    const banyan_rank_t second = (first + 1 + index / kRankCount) % kRankCount;
    if (job.rank == first || job.rank == second) continue;
    banyan_rank_range_t ranges[kRankCount];
    banyan_rank_set_t participants = {ranges, 0};
    for (banyan_rank_t rank = 0; rank < kRankCount; ++rank) {
      if (rank == first || rank == second) continue;
      ranges[participants.range_count++] = (banyan_rank_range_t){rank, 1};
    }
    char key[16];
    snprintf(key, sizeof key, "key%d", index);
    CHECK(banyan_put(key, value, sizeof value));
    CHECK(banyan_ifence(&participants, &requests[request_count++]));
    if (is_control()) CHECK(banyan_wait(requests[--request_count], -1));
  }
  while (request_count > 0) CHECK(banyan_wait(requests[--request_count], -1));
  if (job.rank == 0 && system("grep VmHWM /proc/$BANYAN_DAEMON_PID/status") != 0) return 2;
  CHECK(banyan_finalize());
}

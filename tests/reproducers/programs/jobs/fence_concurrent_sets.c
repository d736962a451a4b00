/* Every eighth rank puts 8 bytes, and the others 150 KiB. Ranks 2 and above fence. Then two fences
   are open at once: over ranks 1 and above, and over all ranks. */
#include <banyan.h>
#include <stdio.h>

enum { kTimeoutMs = 25000 };

static banyan_request_t enter_fence(const banyan_job_info_t* info, banyan_rank_t first_rank) {
  banyan_rank_range_t range = {first_rank, info->rank_count - first_rank};
  const banyan_rank_set_t participants = {&range, 1};
  banyan_request_t request;
  if (banyan_ifence(&participants, &request)) banyan_abort(2, "banyan_ifence failed");
  return request;
}

static void wait_for_fence(banyan_request_t request) {
  const banyan_status_t status = banyan_wait(request, kTimeoutMs);
  if (status == BANYAN_ERR_TIMEOUT) banyan_abort(1, "BUG: a fence has no outcome after 25 s");
  if (status != BANYAN_OK) banyan_abort(2, banyan_strerror(status));
}

int main(void) {
  static char buffer[150 << 10];
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info)) return 2;
  banyan_put("key", buffer, info.rank % 8 == 0 ? 8 : sizeof buffer);
  if (info.rank >= 2) wait_for_fence(enter_fence(&info, 2));
  const banyan_request_t subset_request = info.rank >= 1 ? enter_fence(&info, 1) : 0;
  wait_for_fence(enter_fence(&info, 0));
  if (info.rank >= 1) wait_for_fence(subset_request);
  return banyan_finalize();
}

/* Each rank puts VALUE_KIB KiB. The ranks with equal local rank form a group, so all groups span
   the same nodes. Each group fences and reads its values. With CONTROL=1 the groups fence one after
   the other. Usage: fence_overlapping_groups VALUE_KIB */
#include "../client_common.h"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t ranges[job.node_count];
  for (uint32_t node = 0; node < job.node_count; node++) {
    ranges[node] = (banyan_rank_range_t){node * job.local_rank_count + job.local_rank, 1};
  }
  const banyan_rank_set_t group = {ranges, job.node_count};
  size_t size = (size_t)atoi(argv[1]) << 10;
  CHECK(banyan_fence(NULL, NULL));
  CHECK(banyan_put("key", calloc(1, size), size));
  if (is_control()) usleep(200000 * (job.local_rank + 1));
  const banyan_status_t status = banyan_fence(&group, NULL);
  if (status != BANYAN_OK) {
    const banyan_status_t retry_status = banyan_fence(&group, NULL);
    const void* value;
    const banyan_status_t get_status = banyan_get(ranges[1].first, "key", &value, &size);
    if (job.node_index == 0) {
      printf("BUG: group %u: fence status %d; second fence status %d, then get status %d\n",
             job.local_rank, status, retry_status, get_status);
    }
  }
  return banyan_finalize();
}

/* The even and the odd ranks form two groups that share both nodes. In turn, each group fences and
   then puts 4 bytes for its next fence. Before round 0, rank 0 makes one put of FIRST_PUT_KIB KiB.
   Usage: fence_two_groups FIRST_PUT_KIB */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>

enum { kRoundCount = 200 };

int main(int argc, char** argv) {
  static char buffer[16 << 20];
  banyan_job_info_t info;
  banyan_message_t message;
  const void* value;
  size_t size;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  const unsigned group_index = info.rank % 2, local_peer = info.rank ^ 1;
  banyan_rank_range_t ranges[] = {{group_index, 1}, {group_index + 2, 1}};
  int failure_count = 0, status = 0, round_index = 0;
  if (info.rank == 0) banyan_put("large", buffer, atoi(argv[1]) << 10);
  for (; round_index < kRoundCount; ++round_index) {
    banyan_put("round", &round_index, sizeof round_index);
    banyan_get(info.rank, "round", &value, &size); /* waits until the daemon has stored the put */
    if (group_index == 1 || round_index > 0) banyan_send(local_peer, 0, NULL, 0, NULL);
    if (banyan_recv(local_peer, BANYAN_NO_TIMEOUT, &message)) return 2;
    banyan_free_message(&message);
    status = banyan_fence(&(banyan_rank_set_t){ranges, 2}, NULL);
    failure_count += status != BANYAN_OK;
  }
  if (group_index == 0) banyan_send(local_peer, 0, NULL, 0, NULL);
  printf("%srank %u: %d of %d fences failed; the last has status %d\n",
         failure_count > 2 ? "BUG: " : "", info.rank, failure_count, kRoundCount, status);
  return banyan_finalize();
}

/* Nodes 0 and 1 put values that together exceed the store limit. Usage: fence_limit
 * pipelined|subset VALUE_KIB */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

static char buffer[4 << 20];

/* Rank 0 puts "small" after it has entered fence 1, and before it enters fence 2. */
static void run_pipelined_fences(unsigned rank) {
  banyan_request_t first, second;
  const void* value;
  size_t size;
  if (rank == 1) sleep(1); /* the other rank of node 0 */
  banyan_ifence(NULL, &first);
  if (rank == 0) banyan_put("small", "new", 4);
  banyan_ifence(NULL, &second);
  const int first_status = banyan_wait(first, BANYAN_NO_TIMEOUT);
  const int second_status = banyan_wait(second, BANYAN_NO_TIMEOUT);
  const int get_status = banyan_get(0, "small", &value, &size);
  const int is_stale = get_status != BANYAN_OK || strcmp(value, "new") != 0;
  printf("%srank %u: fence 1 status %d, fence 2 status %d, get status %d, value %s\n",
         second_status == BANYAN_OK && is_stale ? "BUG: " : "", rank, first_status, second_status,
         get_status, get_status ? "-" : (const char*)value);
}

/* Ranks 0 and 1 fence. Then all ranks shrink, with no further put. */
static void run_subset_fence(unsigned rank) {
  banyan_rank_range_t range = {0, 2};
  banyan_rank_set_t pair = {&range, 1}, survivors;
  if (rank < 2)
    printf("rank %u: fence over ranks 0-1: status %d\n", rank, banyan_fence(&pair, NULL));
  const int status = banyan_shrink(NULL, &survivors);
  printf("%srank %u: later shrink over all ranks: status %d\n", status ? "BUG: " : "", rank,
         status);
}

int main(int argc, char** argv) {
  banyan_job_info_t info;
  if (argc != 3 || banyan_init() || banyan_get_job_info(&info)) return 2;
  if (info.rank == 0) banyan_put("small", "old", 4);
  if (banyan_fence(NULL, NULL)) return 2;
  /* Each value fits a store of 4 MiB, but the two together do not. */
  if (info.node_index < 2 && info.local_rank == 0) banyan_put("large", buffer, atoi(argv[2]) << 10);
  (strcmp(argv[1], "pipelined") == 0 ? run_pipelined_fences : run_subset_fence)(info.rank);
  return banyan_finalize();
}

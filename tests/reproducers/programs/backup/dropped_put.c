/* For 3 nodes with 2 ranks each. Usage: dropped_put SIZE_BYTES.
   Ranks 0 and 2 put SIZE_BYTES each, rank 1 puts two small values, and ranks 0-3 fence. Then all
   ranks fence, and rank 4 reads. */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>

static void print_value(const char* key) {
  const void* value;
  size_t size;
  const banyan_status_t status = banyan_get(1, key, &value, &size);
  printf("rank 4: %s=%s\n", key,
         status == BANYAN_OK              ? (const char*)value
         : status == BANYAN_ERR_NOT_FOUND ? "NOT_FOUND"
                                          : "error");
}

int main(int argc, char** argv) {
  banyan_job_info_t job;
  banyan_rank_range_t range = {0, 4};
  const banyan_rank_set_t first_nodes = {&range, 1};
  const size_t size_bytes = atol(argv[1]);
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 9;
  if (banyan_put("replaced", "old", 4) != BANYAN_OK || banyan_fence(NULL, NULL) != BANYAN_OK)
    return 9;
  if (job.rank == 0 || job.rank == 2) banyan_put("large", calloc(size_bytes, 1), size_bytes);
  if (job.rank == 1 &&
      (banyan_put("replaced", "new", 4) != BANYAN_OK || banyan_put("added", "new", 4) != BANYAN_OK))
    return 9;
  if (job.rank < 4)
    printf("rank %u: fence of ranks 0-3: %s\n", job.rank,
           banyan_strerror(banyan_fence(&first_nodes, NULL)));
  const banyan_status_t status = banyan_fence(NULL, NULL);
  printf("rank %u: fence of all ranks: %s\n", job.rank, banyan_strerror(status));
  if (job.rank == 4 && status == BANYAN_OK) {
    print_value("replaced");
    print_value("added");
  }
  return banyan_finalize();
}

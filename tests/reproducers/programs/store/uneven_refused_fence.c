/* Rank 0 enters an oversized fence first, with argv[1] KiB. The next fence's table has 1.6 MiB. */
#include "../client_common.h"

int main(int argc, char** argv) {
  const banyan_job_info_t job = initialize_rank();
  const char* value = calloc(1, MIB);
  CHECK(banyan_fence(NULL, NULL));
  CHECK(banyan_put("first", value, (job.rank == 0 && argc > 1 ? atol(argv[1]) : 1000) << 10));
  /* The trigger: nodes start to pull once they have waited for about 30 ms for the last rank. */
  if (job.rank > 0) sleep(job.rank == job.rank_count - 1 ? 3 : 1);
  const banyan_status_t first_status = banyan_fence(NULL, NULL);
  CHECK(banyan_put("second", value, 200 << 10));
  const banyan_status_t second_status = banyan_fence(NULL, NULL);
  if (job.rank == 0) printf("%d %d\n", first_status, second_status);
  banyan_finalize();
  return 0;
}

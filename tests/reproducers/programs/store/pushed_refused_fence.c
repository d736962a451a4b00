/* The last rank makes the first fence oversized. The others put argv[1] KiB. The second fence has
   16 KiB per rank. */
#include "../client_common.h"

int main(int argc, char** argv) {
  const banyan_job_info_t job = initialize_rank();
  const char* value = calloc(1, MIB);
  const int is_last = job.rank == job.rank_count - 1;
  CHECK(banyan_put("first", value, (is_last || argc < 2 ? 400 : atol(argv[1])) << 10));
  if (is_last) sleep(1); /* lets the other nodes' pushes arrive */
  const banyan_status_t first_status = banyan_fence(NULL, NULL);
  CHECK(banyan_put("second", value, 16 << 10));
  const banyan_status_t second_status = banyan_fence(NULL, NULL);
  if (job.rank == 0) {
    printf("first: %s\nsecond: %s\n", banyan_strerror(first_status),
           banyan_strerror(second_status));
  }
  banyan_finalize();
  return 0;
}

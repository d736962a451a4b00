/* Puts argv[1] bytes and fences. Reads every rank's value, unless CONTROL is 1. Then puts argv[2]
   further bytes, and enters a fence of its own. */
#include "rank_support.h"

enum { kPartSize = 1 << 20 };

int main(int argc, char** argv) {
  if (argc < 3) return 2;
  const size_t value_size = strtoul(argv[1], NULL, 10);
  const size_t part_count = strtoul(argv[2], NULL, 10) / kPartSize;
  const char* control = getenv("CONTROL");
  initialize_rank();
  put_value("first", value_size);
  CHECK(banyan_fence(NULL, NULL));
  for (uint32_t index = 0; index < job.rank_count && (control == NULL || strcmp(control, "1") != 0);
       ++index) {
    const void* value;
    size_t size;
    CHECK(banyan_get((job.rank + index) % job.rank_count, "first", &value, &size));
  }
  CHECK(banyan_fence(NULL, NULL));
  record_step("gets_complete");
  wait_for_file("start_puts");
  for (size_t index = 0; index < part_count; ++index) {
    char key[32];
    snprintf(key, sizeof key, "part%zu", index);
    put_value(key, kPartSize);
  }
  banyan_rank_range_t own_rank = {job.rank, 1};
  const banyan_status_t status = banyan_fence(&(banyan_rank_set_t){&own_rank, 1}, NULL);
  if (status != BANYAN_ERR_LIMIT_EXCEEDED) CHECK(status);
  record_step("puts_complete");
  wait_for_file("finish");
  return banyan_finalize();
}

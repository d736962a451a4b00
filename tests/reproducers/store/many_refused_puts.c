/* Exits with 1 if a fenced key is unreadable after PUT_COUNT puts into a full store. */
#include "../client_common.h"

int main(int argc, char** argv) {
  static char value[8192];
  if (argc != 2) return 2;
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_put("fenced", value, 1));
  CHECK(banyan_fence(NULL, NULL));
  for (int index = atoi(argv[1]); index > 0; index--) {
    char key[16];
    snprintf(key, sizeof key, "%d", index);
    CHECK(banyan_put(key, value, sizeof value));
  }
  const void* stored_value;
  size_t size;
  const banyan_status_t status = banyan_get(job.rank, "fenced", &stored_value, &size);
  CHECK(banyan_finalize());
  return status != BANYAN_OK;
}

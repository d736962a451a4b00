/* Replaces one key until the store is full, and reads it back after each put. */
#include "../client_common.h"

int main(void) {
  banyan_job_info_t job = initialize_rank();
  unsigned* value = calloc(1, MIB);
  for (unsigned version = 1; version <= 8; version++) {
    *value = version;
    if (banyan_put("state", value, MIB) != BANYAN_OK) break;
    const void* stored_value;
    size_t size;
    banyan_status_t status = banyan_get(job.rank, "state", &stored_value, &size);
    if (status == BANYAN_ERR_LIMIT_EXCEEDED) break;
    CHECK(status);
    if (*(const unsigned*)stored_value != version)
      printf("BUG: the put of version %u and the get returned BANYAN_OK, with version %u\n",
             version, *(const unsigned*)stored_value);
  }
  /* Once a fence has reported the limit, the stored version is readable again. */
  const void* last_value;
  size_t last_size;
  banyan_fence(NULL, NULL);
  CHECK(banyan_get(job.rank, "state", &last_value, &last_size));
  printf("banyan_finalize: %s\n", banyan_strerror(banyan_finalize()));
  return 0;
}

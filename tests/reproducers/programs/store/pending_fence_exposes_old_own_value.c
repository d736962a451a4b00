/* Replaces a key with a value that the store refuses, and reads it before banyan_wait_fence. */
#include "../client_common.h"

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  unsigned* value = calloc(8, MIB);
  *value = 1;
  CHECK(banyan_put("state", value, sizeof *value));
  CHECK(banyan_fence(NULL, NULL));
  *value = 2;
  CHECK(banyan_put("state", value, 8 * MIB));
  banyan_request_t request;
  if (!is_control()) CHECK(banyan_ifence(NULL, &request));
  sleep(1);
  const void* stored_value;
  size_t size;
  const banyan_status_t status = banyan_get(job.rank, "state", &stored_value, &size);
  if (status == BANYAN_OK && *(const unsigned*)stored_value != *value) {
    printf("BUG: every call returned BANYAN_OK, and the get has version %u, expected %u\n",
           *(const unsigned*)stored_value, *value);
  }
  banyan_finalize();
  return 0;
}

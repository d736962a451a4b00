/* Reads the rank's own keys after puts that the store refuses. */
#include "../client_common.h"

static banyan_job_info_t job;
static unsigned* value;

static void put_version(const char* key, unsigned version, size_t size) {
  *value = version;
  CHECK(banyan_put(key, value, size));
}

/* Version 0 stands for BANYAN_ERR_LIMIT_EXCEEDED. */
static void check_version(const char* key, unsigned expected) {
  const void* stored_value;
  size_t size;
  const banyan_status_t status = banyan_get(job.rank, key, &stored_value, &size);
  if (status != BANYAN_ERR_LIMIT_EXCEEDED) CHECK(status);
  const unsigned version = status == BANYAN_OK ? *(const unsigned*)stored_value : 0;
  if (version != expected) printf("BUG: %s has version %u, expected %u\n", key, version, expected);
}

int main(void) {
  job = initialize_rank();
  value = calloc(8, MIB);
  put_version("fenced", 1, sizeof *value);
  put_version("refused", 1, sizeof *value);
  CHECK(banyan_fence(NULL, NULL));

  put_version("refused", 2, 8 * MIB);
  put_version("replaced", 1, 8 * MIB);
  put_version("replaced", 2, sizeof *value);
  check_version("fenced", 1);
  check_version("replaced", 2);
  check_version("refused", 0);

  /* A later fence succeeds before the earlier one has reported the limit. */
  banyan_request_t request;
  CHECK(banyan_ifence(NULL, &request));
  CHECK(banyan_fence(NULL, NULL));
  check_version("refused", 0);
  if (banyan_wait_fence(request, -1, NULL) != BANYAN_ERR_LIMIT_EXCEEDED) return 2;
  check_version("refused", 1);

  /* More refused keys than the daemon records. */
  put_version("refused", 3, 8 * MIB);
  for (int index = 0; index < 10000; index++) {
    char key[16];
    snprintf(key, sizeof key, "%d", index);
    put_version(key, 1, 4096);
  }
  check_version("refused", 0);
  if (banyan_fence(NULL, NULL) != BANYAN_ERR_LIMIT_EXCEEDED) return 2;
  put_version("refused", 4, 8 * MIB);
  check_version("fenced", 1);
  check_version("refused", 0);
  CHECK(banyan_finalize());
  return 0;
}

/* Exits with 1 if, after PUT_COUNT puts into a full store, a fenced key is unreadable or a get does
   not report an earlier refused put. */
#include "../client_common.h"

int main(int argc, char** argv) {
  static char value[8192];
  if (argc != 2) return 2;
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_put("fenced", value, 1));
  CHECK(banyan_put("replaced", value, 1));
  CHECK(banyan_fence(NULL, NULL));
  static char oversized_value[8 * MIB];
  CHECK(banyan_put("replaced", oversized_value, sizeof oversized_value));
  CHECK(banyan_put("absent", oversized_value, sizeof oversized_value));
  for (int index = atoi(argv[1]); index > 0; index--) {
    char key[16];
    snprintf(key, sizeof key, "%d", index);
    CHECK(banyan_put(key, value, sizeof value));
  }
  const void* stored_value;
  size_t size;
  const int is_correct =
      banyan_get(job.rank, "fenced", &stored_value, &size) == BANYAN_OK &&
      banyan_get(job.rank, "replaced", &stored_value, &size) == BANYAN_ERR_LIMIT_EXCEEDED &&
      banyan_get(job.rank, "absent", &stored_value, &size) == BANYAN_ERR_LIMIT_EXCEEDED;
  CHECK(banyan_finalize());
  return !is_correct;
}

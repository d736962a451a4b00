/* Each rank puts argv[1] KiB and fences. The ranks below argv[2] then read and check every value.
   A rank returns 1 if a get fails. */
#include "../client_common.h"

static void fill_value(unsigned* value, size_t size, banyan_rank_t rank) {
  srand48(rank);
  for (size_t index = 0; index < size / sizeof *value; ++index) value[index] = mrand48();
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const banyan_job_info_t job = initialize_rank();
  const size_t size = (size_t)atoi(argv[1]) << 10;
  const int is_reader = job.rank < (banyan_rank_t)atoi(argv[2]);
  unsigned* expected_value = malloc(size);
  fill_value(expected_value, size, job.rank);
  CHECK(banyan_put("value", expected_value, size));
  CHECK(banyan_fence(NULL, NULL));
  banyan_status_t status = BANYAN_OK;
  for (banyan_rank_t rank = 0; is_reader && status == BANYAN_OK && rank < job.rank_count; ++rank) {
    const void* value;
    size_t value_size;
    status = banyan_get(rank, "value", &value, &value_size);
    if (status != BANYAN_OK) {
      printf("rank %u, get of rank %u: %s\n", job.rank, rank, banyan_strerror(status));
      break;
    }
    fill_value(expected_value, size, rank);
    if (value_size != size || memcmp(value, expected_value, size) != 0) {
      banyan_abort(3, "a get returned a wrong value");
    }
  }
  CHECK(banyan_fence(NULL, NULL)); /* Keeps all stores allocated until the last get. */
  banyan_finalize();
  return status != BANYAN_OK;
}

/* Ranks 0 and 1 are on node 0, ranks 2 and 3 on node 1, and ranks 4 and 5 on node 2. */
#include "../client_common.h"

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t first_ranges[] = {{0, 3}}, second_ranges[] = {{0, 1}, {4, 1}};
  const banyan_rank_set_t first_set = {first_ranges, 1}, second_set = {second_ranges, 2};
  unsigned version = 1;
  CHECK(banyan_put("state", &version, sizeof version));
  CHECK(banyan_fence(NULL, NULL));

  banyan_request_t request = 0;
  version = 2;
  if (job.rank == 0) {
    CHECK(banyan_put("state", &version, sizeof version));
    CHECK(banyan_ifence(&first_set, &request));
  }
  if (job.rank == 0 || job.rank == 4) {
    CHECK(banyan_put("field", calloc(3, MIB), is_control() ? MIB : 3 * MIB));
    printf("rank %u, second fence: %s\n", job.rank,
           banyan_strerror(banyan_fence(&second_set, NULL)));
  }

  /* Rank 1 enters the first fence after the second has ended. */
  banyan_message_t message;
  if (job.rank == 0) CHECK(banyan_send(1, 0, "", 0, NULL));
  if (job.rank == 1) CHECK(banyan_recv(0, BANYAN_NO_TIMEOUT, &message));
  if (job.rank <= 2) {
    const banyan_status_t status =
        job.rank == 0 ? banyan_wait(request, BANYAN_NO_TIMEOUT) : banyan_fence(&first_set, NULL);
    printf("rank %u, first fence: %s\n", job.rank, banyan_strerror(status));
    if (status == BANYAN_OK) {
      const void* value;
      size_t size;
      CHECK(banyan_get(0, "state", &value, &size));
      if (*(const unsigned*)value != version) {
        printf("BUG: rank %u reads version %u after a successful fence, expected %u\n", job.rank,
               *(const unsigned*)value, version);
      }
    }
  }
  banyan_finalize();
  return 0;
}

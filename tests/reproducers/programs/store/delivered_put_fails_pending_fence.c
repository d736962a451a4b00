/* One rank per node. Rank 0 has two pending fences with rank 1, and then fences with rank 2. */
#include "../client_common.h"

int main(int argc, char** argv) {
  const int has_second_put = argc > 1 && strcmp(argv[1], "2") == 0;
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t first_ranges[] = {{0, 2}}, second_ranges[] = {{0, 1}, {2, 1}};
  const banyan_rank_set_t first_set = {first_ranges, 1}, second_set = {second_ranges, 2};
  banyan_request_t requests[2] = {0};
  if (job.rank == 0) {
    CHECK(banyan_put("state", "1", 1));
    CHECK(banyan_ifence(&first_set, &requests[0]));
    if (has_second_put) CHECK(banyan_put("state", "2", 1));
    CHECK(banyan_ifence(&first_set, &requests[1]));
  }
  if (job.rank != 1) {
    CHECK(banyan_put("field", calloc(3, MIB), is_control() ? MIB : 3 * MIB));
    printf("rank %u, second_set: %s\n", job.rank, banyan_strerror(banyan_fence(&second_set, NULL)));
  }

  /* Rank 1 enters after the fence over second_set has ended. */
  banyan_message_t message;
  if (job.rank == 0) CHECK(banyan_send(1, 0, "", 0, NULL));
  if (job.rank == 1) CHECK(banyan_recv(0, BANYAN_NO_TIMEOUT, &message));
  int has_value = 0;
  for (int index = 0; job.rank < 2 && index < 2; ++index) {
    const banyan_status_t status = job.rank == 0 ? banyan_wait(requests[index], BANYAN_NO_TIMEOUT)
                                                 : banyan_fence(&first_set, NULL);
    printf("rank %u, first_set, fence %d: %s\n", job.rank, index, banyan_strerror(status));
    if (has_value && !has_second_put && status != BANYAN_OK) {
      puts("BUG: a fence that lacks no put has failed");
    }
    const void* value;
    size_t size;
    has_value = job.rank == 1 && banyan_get(0, "state", &value, &size) == BANYAN_OK;
    if (job.rank == 1 && index == 1 && has_second_put && status == BANYAN_OK &&
        (!has_value || *(const char*)value != '2')) {
      puts("BUG: a fence that lacks the second put has succeeded");
    }
  }
  banyan_finalize();
  return 0;
}

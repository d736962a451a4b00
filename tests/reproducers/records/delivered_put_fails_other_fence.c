/* One rank per node. A pending fence of ranks 0 and 1 carries a put of rank 0, which a refused
   fence with rank 2 then drops. The pending fence succeeds before a second one of rank 0 can end.
   argv[1] selects the second fence:
     subset     ranks 0 and 1, while the first fence also has rank 3
     same       the first fence's set, and the put is between the two entries
     superset   also has rank 3, which lacks the put, so the fence must fail */
#include "../client_common.h"

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const int is_subset = strcmp(argv[1], "subset") == 0, is_same = strcmp(argv[1], "same") == 0;
  const int is_superset = !is_subset && !is_same;
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t ranges[] = {{0, 2}, {3, 1}}, refused_ranges[] = {{0, 1}, {2, 1}};
  const banyan_rank_set_t first_set = {ranges, 1 + is_subset};
  const banyan_rank_set_t second_set = {ranges, 1 + is_superset};
  const banyan_rank_set_t refused_set = {refused_ranges, 2};
  banyan_request_t delay_request, first_request, second_request;
  if (job.rank == 0) {
    /* A fence that is queued behind another collects the node's puts only when that one ends. */
    if (is_same) {
      CHECK(banyan_ifence(&first_set, &delay_request));
      CHECK(banyan_ifence(&first_set, &first_request));
    }
    CHECK(banyan_put("state", "1", 1));
    if (!is_same) CHECK(banyan_ifence(&first_set, &first_request));
    CHECK(banyan_ifence(&second_set, &second_request));
  }
  banyan_message_t message;
  if (is_same && job.rank == 0) {
    CHECK(banyan_send(1, 0, "", 0, NULL));
    CHECK(banyan_wait(delay_request, BANYAN_NO_TIMEOUT));
  } else if (is_same && job.rank == 1) {
    CHECK(banyan_recv(0, BANYAN_NO_TIMEOUT, &message));
    CHECK(banyan_fence(&first_set, NULL));
  }
  if (job.rank % 2 == 0) {
    CHECK(banyan_put("field", calloc(3, MIB), is_control() ? MIB : 3 * MIB));
    const banyan_status_t status = banyan_fence(&refused_set, NULL);
    if (status != (is_control() ? BANYAN_OK : BANYAN_ERR_LIMIT_EXCEEDED)) return 2;
  }

  banyan_status_t status = BANYAN_OK;
  if (job.rank == 0) {
    CHECK(banyan_send(1, 0, "", 0, NULL));
    CHECK(banyan_wait(first_request, BANYAN_NO_TIMEOUT));
    status = banyan_wait(second_request, BANYAN_NO_TIMEOUT);
  } else if (job.rank == 1) {
    CHECK(banyan_recv(0, BANYAN_NO_TIMEOUT, &message));
    CHECK(banyan_fence(&first_set, NULL));
    const void* value;
    size_t size;
    CHECK(banyan_get(0, "state", &value, &size));
    status = banyan_fence(&second_set, NULL);
  } else if (job.rank == 3 && !is_same) {
    banyan_fence(is_subset ? &first_set : &second_set, NULL);
  }
  const banyan_status_t expected_status =
      is_superset && !is_control() ? BANYAN_ERR_LIMIT_EXCEEDED : BANYAN_OK;
  if (job.rank < 2 && status != expected_status) {
    printf("BUG: %s: the second fence of rank %u returned: %s\n", argv[1], job.rank,
           banyan_strerror(status));
  }
  banyan_finalize();
  return 0;
}

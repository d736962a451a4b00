/* One rank per node. A pending fence of ranks 0 and 1 carries a put of rank 0, which a refused
   fence with rank 2 then drops. The pending fence succeeds before a second one can end. */
#include "../client_common.h"

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  banyan_rank_range_t ranges[] = {{0, 2}}, refused_ranges[] = {{0, 1}, {2, 1}};
  const banyan_rank_set_t set = {ranges, 1}, refused_set = {refused_ranges, 2};
  banyan_request_t delay_request = 0, first_request = 0, second_request = 0;
  banyan_message_t message;
  if (job.rank == 0) {
    /* A fence that is queued behind another collects the node's puts only when that one ends. */
    CHECK(banyan_ifence(&set, &delay_request));
    CHECK(banyan_ifence(&set, &first_request));
    CHECK(banyan_put("state", "1", 1));
    CHECK(banyan_ifence(&set, &second_request));
    CHECK(banyan_send(1, 0, "", 0, NULL));
    CHECK(banyan_wait(delay_request, BANYAN_NO_TIMEOUT));
  } else if (job.rank == 1) {
    CHECK(banyan_recv(0, BANYAN_NO_TIMEOUT, &message));
    CHECK(banyan_fence(&set, NULL));
  }
  if (job.rank != 1) {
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
    CHECK(banyan_fence(&set, NULL));
    const void* value;
    size_t size;
    CHECK(banyan_get(0, "state", &value, &size));
    status = banyan_fence(&set, NULL);
  }
  if (status != BANYAN_OK) {
    printf("BUG: the second fence of rank %u returned: %s\n", job.rank, banyan_strerror(status));
  }
  banyan_finalize();
  return 0;
}

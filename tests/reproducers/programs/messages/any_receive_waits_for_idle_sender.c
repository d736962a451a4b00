#include "../client_common.h"

/* Rank 1 starts a 16 MiB banyan_isend and computes for 20 s. The last rank sends 1 byte at 3 s and
   sees it delivered. The others block in a 16 MiB banyan_send. Rank 0 receives from any rank. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  void* data = calloc(16, MIB);
  banyan_request_t request;
  CHECK(banyan_fence(NULL, NULL));
  const double start_s = get_time_s();
  if (job.rank == 0) {
    sleep(1);
    int timeout_count = 0;
    for (uint32_t count = 1; count < job.rank_count;) {
      banyan_message_t message;
      const banyan_status_t status = banyan_recv(BANYAN_ANY_RANK, 12000, &message);
      if (status == BANYAN_OK) {
        ++count;
        printf("%.1f s: received %zu bytes from rank %u\n", get_time_s() - start_s, message.size,
               message.source);
        banyan_free_message(&message);
      } else if (count < job.rank_count - 1) {
        ++timeout_count;
      }
    }
    printf("%s %d receives timed out after 12 s while senders were ready\n",
           timeout_count ? "FAULT" : "PASS", timeout_count);
  } else if (job.rank == 1) {
    CHECK(banyan_isend(0, 0, data, 16 * MIB, &request));
    if (!is_control()) sleep(20);
    CHECK(banyan_wait(request, -1));
  } else if (job.rank == job.rank_count - 1) {
    sleep(3);
    CHECK(banyan_send(0, 0, data, 1, &request));
    CHECK(banyan_wait(request, -1));
    printf("%.1f s: the 1 byte of rank %u is delivered\n", get_time_s() - start_s, job.rank);
  } else {
    CHECK(banyan_send(0, 0, data, 16 * MIB, NULL));
  }
  CHECK(banyan_finalize());
}

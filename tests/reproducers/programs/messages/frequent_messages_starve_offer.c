#include "../client_common.h"

/* Ranks 1 and 2 compute for 15 s and hold the send window of rank 0, which then sends 1 byte to
   rank 3. Rank 3 blocks in receives from any rank, and gets a message from rank 4 every 20 ms. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  banyan_message_t message;
  CHECK(banyan_fence(NULL, NULL));
  const double start_s = get_time_s();
  if (job.rank == 0) {
    void* data = calloc(1, MIB);
    banyan_request_t requests[3];
    usleep(300000);
    CHECK(banyan_isend(1, 0, data, MIB, &requests[0]));
    CHECK(banyan_isend(2, 0, data, MIB, &requests[1]));
    banyan_flush(500, NULL);
    CHECK(banyan_isend(3, 0, data, 1, &requests[2]));
    for (int index = 2; index >= 0; --index) CHECK(banyan_wait(requests[index], -1));
  } else if (job.rank <= 2) {
    sleep(15);
    CHECK(banyan_recv(0, -1, &message));
  } else if (job.rank == 3) {
    int message_count = 0;
    for (;; ++message_count) {
      CHECK(banyan_recv(BANYAN_ANY_RANK, -1, &message));
      if (message.source == 0) break;
      banyan_free_message(&message);
    }
    const double duration_s = get_time_s() - start_s;
    printf("%s rank 3 received the byte that was sent at 0.8 s at %.1f s, after %d of rank 4\n",
           duration_s > 10 ? "FAULT" : "PASS", duration_s, message_count);
  } else if (job.rank == 4 && !is_control()) {
    while (banyan_send(3, 0, "x", 1, NULL) == BANYAN_OK && banyan_flush(-1, NULL) == BANYAN_OK) {
      usleep(20000);
    }
  }
  CHECK(banyan_finalize());
}

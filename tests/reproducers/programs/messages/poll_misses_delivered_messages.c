#include "../client_common.h"

/* A sparse exchange: send, flush, fence, then receive with timeout_ms = 0 until BANYAN_ERR_TIMEOUT.
 */
int main(int argc, char** argv) {
  const size_t message_size = atol(argv[1]);
  const banyan_job_info_t job = initialize_rank();
  void* data = calloc(1, message_size);
  int incomplete_count = 0;
  for (int round = 0; round < 10; ++round) {
    if (job.rank > 0) {
      CHECK(banyan_send(0, 0, data, is_control() ? 8 : message_size, NULL));
      CHECK(banyan_flush(-1, NULL));
    } else {
      usleep(300000);
    }
    CHECK(banyan_fence(NULL, NULL));
    if (job.rank == 0) {
      banyan_message_t message;
      uint32_t count = 0;
      usleep(100000);
      for (; banyan_recv(BANYAN_ANY_RANK, 0, &message) == BANYAN_OK; ++count)
        banyan_free_message(&message);
      printf("%u ", count);
      incomplete_count += count < job.rank_count - 1;
      for (; count < job.rank_count - 1; ++count) CHECK(banyan_recv(BANYAN_ANY_RANK, -1, &message));
    }
    CHECK(banyan_fence(NULL, NULL));
  }
  if (job.rank == 0)
    printf("of %u delivered messages: %s\n", job.rank_count - 1,
           incomplete_count ? "FAULT" : "PASS");
  banyan_finalize();
}

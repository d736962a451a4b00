#include "../client_common.h"

/* All other ranks send to rank 0 until it finalizes. It receives 400 messages from any rank. */
int main(int argc, char** argv) {
  const size_t message_size = is_control() ? 60000 : atol(argv[1]);
  const int message_count = is_control() ? 4000 : 400;
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank > 0) {
    void* data = calloc(1, message_size);
    while (banyan_send(0, 0, data, message_size, NULL) == BANYAN_OK) {
    }
  } else {
    int* counts = calloc(job.rank_count, sizeof(int));
    for (int index = 0; index < message_count; ++index) {
      banyan_message_t message;
      CHECK(banyan_recv(BANYAN_ANY_RANK, 20000, &message));
      ++counts[message.source];
      banyan_free_message(&message);
      usleep(2000);
    }
    int starved_count = 0;
    printf("messages by source:");
    for (uint32_t rank = 1; rank < job.rank_count; ++rank) {
      printf(" %d", counts[rank]);
      starved_count += counts[rank] == 0;
    }
    printf("\n%s %d senders have none of %d messages\n", starved_count ? "FAULT" : "PASS",
           starved_count, message_count);
  }
  banyan_finalize();
}

#include "../client_common.h"

/* Ranks 1 and 2 make no call, and so hold the send window of every sender. Each sender then has
   messages for the last rank, which has finalized, and for rank 0, which receives from any rank.
   The first sender makes no further call until rank 0 has the messages of all others. */
enum { FIRST_SENDER = 3, MESSAGE_COUNT = 3 };
static const size_t message_sizes[MESSAGE_COUNT] = {1, 200000, 0};

static void create_marker(banyan_rank_t rank) {
  char path[32];
  snprintf(path, sizeof path, "marker.%u", rank);
  fclose(fopen(path, "w"));
}

static void wait_for_marker(banyan_rank_t rank) {
  char path[32];
  snprintf(path, sizeof path, "marker.%u", rank);
  while (access(path, F_OK) != 0) usleep(10000);
}

static void receive_messages(uint32_t sender_count, uint32_t* next_tags) {
  for (uint32_t index = 0; index < sender_count * MESSAGE_COUNT; ++index) {
    banyan_message_t message;
    if (banyan_recv(BANYAN_ANY_RANK, 15000, &message)) banyan_abort(1, "FAULT: no message");
    const unsigned char* data = message.data;
    if (message.tag != next_tags[message.source]++ || message.size != message_sizes[message.tag] ||
        (message.size > 0 &&
         (data[0] != message.source || memcmp(data, data + 1, message.size - 1) != 0))) {
      banyan_abort(1, "FAULT: wrong message");
    }
    banyan_free_message(&message);
  }
}

int main(void) {
  static unsigned char data[16 * MIB];
  static uint32_t next_tags[256];
  const banyan_job_info_t job = initialize_rank();
  const banyan_rank_t last_rank = job.rank_count - 1;
  if (job.rank == 0) {
    for (banyan_rank_t rank = FIRST_SENDER; rank < last_rank; ++rank) wait_for_marker(rank);
    receive_messages(last_rank - FIRST_SENDER - 1, next_tags);
    create_marker(job.rank_count);
    receive_messages(1, next_tags);
    puts("PASS");
  } else if (job.rank < FIRST_SENDER) {
    wait_for_marker(0);
  } else if (job.rank < last_rank) {
    banyan_request_t request;
    memset(data, (int)job.rank, message_sizes[1]);
    CHECK(banyan_isend(1, 0, data, sizeof data, &request));
    CHECK(banyan_isend(2, 0, data, sizeof data, &request));
    banyan_flush(500, NULL);
    wait_for_marker(last_rank);
    CHECK(banyan_isend(last_rank, 0, data, 1, &request));
    for (uint32_t tag = 0; tag < MESSAGE_COUNT; ++tag) {
      CHECK(banyan_isend(0, tag, data, message_sizes[tag], &request));
    }
    banyan_flush(200, NULL);
    create_marker(job.rank);
    if (job.rank == FIRST_SENDER) wait_for_marker(job.rank_count);
    CHECK(banyan_wait(request, -1));
  }
  banyan_finalize(); /* reports the sends that were never received */
  create_marker(job.rank);
}

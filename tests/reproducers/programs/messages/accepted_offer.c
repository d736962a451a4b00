/* Ranks 1 and 2 compute and hold rank 0's send window. The idle ranks have event descriptors,
   unless CONTROL=1, and never receive. Rank 0 offers each a message, and other senders fill their
   windows while rank 0's daemon is paused for 1 s. Rank 0 then sends to kBlockedRank. */
#include "../client_common.h"

enum {
  kFirstIdleRank = 88,
  kIdleRankCount = 12,
  kRanksPerNode = 64,
  kBlockedRank = 65,
  kFirstOtherSender = 100,
  kOtherSenderCount = 24
};

int main(void) {
  const banyan_rank_t rank = initialize_rank().rank;
  void* data = calloc(4, MIB);
  banyan_request_t request;
  banyan_message_t message;
  CHECK(banyan_fence(NULL, NULL));
  if (rank == 0) {
    const pid_t daemon_pid = atoi(getenv("BANYAN_DAEMON_PID"));
    const int pauses_daemon = daemon_pid > 1 && getenv("OMIT_PAUSE") == NULL;
    usleep(500000);
    CHECK(banyan_isend(1, 0, data, MIB, &request));
    CHECK(banyan_isend(2, 0, data, MIB, &request));
    banyan_flush(500, NULL);
    for (int index = 0; index < kIdleRankCount; ++index) {
      CHECK(banyan_isend(kFirstIdleRank + index, 0, data, 4 * MIB, &request));
    }
    banyan_flush(500, NULL);
    fclose(fopen("offered", "w"));
    usleep(500000);
    if (pauses_daemon) kill(daemon_pid, SIGSTOP);
    fclose(fopen("paused", "w"));
    usleep(500000);
    banyan_flush(500, NULL);
    if (pauses_daemon) kill(daemon_pid, SIGCONT);
    banyan_flush(500, NULL);
    CHECK(banyan_isend(kBlockedRank, 0, data, 1, &request));
    const banyan_status_t status = banyan_wait(request, 6000);
    printf("%s: %s\n", status == BANYAN_OK ? "PASS" : "FAULT", banyan_strerror(status));
    banyan_abort(3, "the measurement is complete");
  } else if (rank >= 8 && rank < 24) {
    /* Exhausts this node's eager credit with the idle ranks' node. */
    while (banyan_send(kRanksPerNode + rank, 0, data, 1024, NULL) == BANYAN_OK) continue;
  } else if (rank >= kFirstIdleRank && rank < kFirstIdleRank + kIdleRankCount) {
    while (access("offered", F_OK) != 0) usleep(1000);
    if (!is_control()) banyan_get_event_fd();
  } else if (rank == kBlockedRank) {
    banyan_recv(0, -1, &message);
  } else if (rank >= kFirstOtherSender && rank < kFirstOtherSender + kOtherSenderCount) {
    while (access("paused", F_OK) != 0) usleep(1000);
    while (banyan_send(kFirstIdleRank + rank % kIdleRankCount, 0, data, 1024, NULL) == BANYAN_OK)
      continue;
  }
  return pause();
}

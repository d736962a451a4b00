/* Rank 0 fills its send window with messages to four computing ranks. It then sends 16 MiB messages
   to 24 earlier receivers and 8 bytes to rank 1. Each earlier receiver also has 64 MiB waiting from
   another rank, which it does not receive yet.

   Mode "timeout": the earlier receivers, in turn, receive from rank 0 until a timeout, and then
   compute. Mode "stop":    only the first one receives, without other data waiting, and is stopped
   by SIGSTOP. Mode "control": the earlier receivers compute without receiving from rank 0.

   Rank 1 then receives its 8 bytes. The job ends with 7 if they arrive, and with 3 if they do not.
 */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

enum {
  kSender = 0,
  kReceiver = 1,
  kEarlierReceiverCount = 24,
  kFirstEarlierReceiver = 2,
  kFirstOtherSender = kFirstEarlierReceiver + kEarlierReceiverCount,
  kFirstComputingRank = kFirstOtherSender + kEarlierReceiverCount,
  kComputingRankCount = 4,
};
static char data[16 << 20];

static void stop_process(int signal_number) {
  (void)signal_number;
  raise(SIGSTOP);
}

static void start_sends(banyan_rank_t destination, size_t size, int message_count) {
  for (int index = 0; index < message_count; ++index) {
    banyan_request_t request;
    if (banyan_isend(destination, 0, data, size, &request)) banyan_abort(2, "banyan_isend failed");
  }
}

/* Stays inside the library: kReceiver sends nothing. */
static void make_progress(int duration_ms) {
  banyan_message_t message;
  banyan_recv(kReceiver, duration_ms, &message);
}

int main(int argc, char** argv) {
  banyan_job_info_t info;
  banyan_message_t message;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL))
    return 2;
  const char* mode = argv[1];
  const int is_stop_mode = strcmp(mode, "stop") == 0;
  if (info.rank == kSender) {
    for (int round = 0; round < 100; ++round) {
      for (int index = 0; index < kComputingRankCount; ++index)
        start_sends(kFirstComputingRank + index, 64000, 1);
    }
    make_progress(1500);
    for (int index = 0; index < kEarlierReceiverCount; ++index)
      start_sends(kFirstEarlierReceiver + index, sizeof data, 4);
    start_sends(kReceiver, 8, 1);
    make_progress(60000);
  } else if (info.rank == kReceiver) {
    sleep(10);
    const banyan_status_t status = banyan_recv(kSender, 10000, &message);
    printf("%s: rank 1's receive of 8 bytes: %s\n", mode, banyan_strerror(status));
    banyan_abort(status == BANYAN_OK ? 7 : 3, "the test has ended");
  } else if (info.rank < kFirstOtherSender) {
    make_progress(2500 + 250 * (info.rank - kFirstEarlierReceiver));
    if (is_stop_mode && info.rank == kFirstEarlierReceiver) {
      signal(SIGALRM, stop_process);
      ualarm(120000, 0);
      while (banyan_recv(kSender, 60000, &message) == BANYAN_OK) banyan_free_message(&message);
    } else if (strcmp(mode, "timeout") == 0) {
      while (banyan_recv(kSender, 120, &message) == BANYAN_OK) banyan_free_message(&message);
    }
  } else if (info.rank < kFirstComputingRank && !is_stop_mode) {
    start_sends(info.rank - kEarlierReceiverCount, sizeof data, 4);
    make_progress(60000);
  }
  sleep(60);
  return 2;
}

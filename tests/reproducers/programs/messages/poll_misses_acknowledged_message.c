/* Each rank sends to random ranks, and counts in a shared file the sends for which banyan_wait has
   returned BANYAN_OK. A rank reads its counter, and then receives that many messages with timeout
   0, or 5,000 ms with CONTROL=1. */
#include "../client_common.h"

#include <fcntl.h>
#include <sys/mman.h>

enum { kMaxRankCount = 64 };

struct SharedState {
  _Atomic int delivered_counts[kMaxRankCount];
  _Atomic int has_failed;
};

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  struct SharedState* state =
      mmap(NULL, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED, open("state", O_RDWR), 0);
  if (state == MAP_FAILED) banyan_abort(2, "mmap failed");
  unsigned seed = job.rank;
  int received_count = 0;
  for (const double end_time_s = get_time_s() + 10;
       !state->has_failed && get_time_s() < end_time_s;) {
    const banyan_rank_t destination = rand_r(&seed) % job.rank_count;
    banyan_request_t request = 0;
    CHECK(banyan_send(destination, 0, "data", 4, &request));
    CHECK(banyan_wait(request, BANYAN_NO_TIMEOUT));
    ++state->delivered_counts[destination];
    for (; received_count < state->delivered_counts[job.rank]; ++received_count) {
      banyan_message_t message;
      if (banyan_recv(BANYAN_ANY_RANK, is_control() ? 5000 : 0, &message) == BANYAN_ERR_TIMEOUT) {
        printf("BUG: rank %u missed acknowledged message %d\n", job.rank, received_count + 1);
        state->has_failed = 1;
        break;
      }
      banyan_free_message(&message);
    }
  }
  CHECK(banyan_fence(NULL, NULL));
  banyan_finalize();
  return 0;
}

#include "../client_common.h"

/* Rank 0 starts one 50 KB banyan_isend per 0.1 s step, and waits for all at the end. Rank 1 only
 * receives. */
int main(void) {
  enum { STEP_COUNT = 100 };
  static char data[50000];
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  const double start_s = get_time_s();
  if (job.rank == 0) {
    banyan_request_t requests[STEP_COUNT];
    for (int step = 0; step < STEP_COUNT; ++step, usleep(100000)) {
      CHECK(
          (is_control() ? banyan_send : banyan_isend)(1, step, data, sizeof data, &requests[step]));
    }
    for (int step = 0; step < STEP_COUNT; ++step) CHECK(banyan_wait(requests[step], -1));
  } else if (job.rank == 1) {
    banyan_message_t message;
    for (int step = 0; step < STEP_COUNT; ++step) {
      CHECK(banyan_recv(0, -1, &message));
      const double time_s = get_time_s() - start_s;
      if (step == 10)
        printf("%s the message sent at 1.0 s arrived at %.1f s\n", time_s > 8 ? "FAULT" : "PASS",
               time_s);
    }
  }
  CHECK(banyan_finalize());
}

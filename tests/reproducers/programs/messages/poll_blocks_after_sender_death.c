#include "../client_common.h"

/* Rank 1 dies in the middle of a 16 MiB send. Rank 0 then polls with timeout_ms = 0. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  struct pollfd event = {banyan_get_event_fd(), POLLIN};
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 1) {
    alarm(1);
    if (!is_control()) banyan_send(0, 0, calloc(16, MIB), 16 * MIB, NULL);
    pause();
  }
  sleep(2);
  banyan_message_t message;
  while (banyan_recv(BANYAN_ANY_RANK, 1000, &message) != BANYAN_ERR_TIMEOUT) {
  }
  sleep(10);
  const double start_s = get_time_s();
  for (int index = 0; index < 10; ++index) banyan_recv(BANYAN_ANY_RANK, 0, &message);
  const double duration_s = get_time_s() - start_s;
  printf(
      "%s 10 calls of banyan_recv(BANYAN_ANY_RANK, 0) took %.3f s; event descriptor readable: %d\n",
      duration_s > 3 ? "FAULT" : "PASS", duration_s, poll(&event, 1, 0));
  banyan_finalize();
}

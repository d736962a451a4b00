#include "../client_common.h"

/* Rank 0 sends 500 messages of 8 bytes, one per 5 ms, and then waits on the event descriptor. Rank
   1 receives them, sends an answer and sees it delivered. Rank 2 then dies. */
int main(void) {
  const int message_count = is_control() ? 50 : 500;
  const banyan_job_info_t job = initialize_rank();
  struct pollfd event = {banyan_get_event_fd(), POLLIN};
  banyan_message_t message;
  banyan_request_t request;
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 0) {
    for (int index = 0; index < message_count; ++index, usleep(5000))
      CHECK(banyan_send(1, 0, "1234567", 8, NULL));
    const int is_readable = poll(&event, 1, 30000);
    printf(is_readable ? "PASS the event descriptor is readable\n"
                       : "FAULT the event descriptor was not readable in 30 s\n");
    printf("a receive then gives: %s\n", banyan_strerror(banyan_recv(1, 1000, &message)));
  } else if (job.rank == 1) {
    for (int index = 0; index < message_count; ++index) CHECK(banyan_recv(0, -1, &message));
    usleep(100000);
    CHECK(banyan_send(0, 0, "answer", 6, &request));
    CHECK(banyan_wait(request, -1));
    printf("the answer to rank 0 is delivered\n");
    banyan_send(2, 0, NULL, 0, NULL);
  } else if (job.rank == 2) {
    CHECK(banyan_recv(1, -1, &message));
    raise(SIGKILL);
  }
  banyan_finalize();
}

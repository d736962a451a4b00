#include "../client_common.h"

/* Rank 0 starts a 1 MiB banyan_isend to each of ranks 1 and 2, which compute for 15 s, and then
   sends 1 byte to rank 3, which is blocked in a receive from rank 0, or with an argument from any
   rank. */
int main(int argc, char** argv) {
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
    if (job.rank == 1 || !is_control()) sleep(15);
    CHECK(banyan_recv(0, -1, &message));
  } else if (job.rank == 3) {
    CHECK(banyan_recv(argc > 1 ? BANYAN_ANY_RANK : 0, -1, &message));
    const double duration_s = get_time_s() - start_s;
    printf("%s rank 3 received the byte that was sent at 0.8 s at %.1f s\n",
           duration_s > 10 ? "FAULT" : "PASS", duration_s);
  }
  CHECK(banyan_finalize());
}

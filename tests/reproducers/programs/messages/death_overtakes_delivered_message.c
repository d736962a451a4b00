#include "../client_common.h"

/* Rank 1 sees its 200 KB result delivered to rank 0, and dies 1 s later. Rank 0 then receives from
 * any rank. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 1) {
    banyan_request_t request;
    usleep(500000);
    CHECK(banyan_send(0, 0, calloc(1, MIB), is_control() ? 20000 : 200000, &request));
    CHECK(banyan_wait(request, 2000));
    sleep(1);
    raise(SIGKILL);
  }
  if (job.rank == 0) {
    banyan_message_t message;
    sleep(5);
    const banyan_status_t status = banyan_recv(BANYAN_ANY_RANK, -1, &message);
    printf("%s first receive: %s\n", status == BANYAN_OK ? "PASS" : "FAULT",
           banyan_strerror(status));
    printf("second receive: %s\n", banyan_strerror(banyan_recv(BANYAN_ANY_RANK, -1, &message)));
  }
  banyan_finalize();
}

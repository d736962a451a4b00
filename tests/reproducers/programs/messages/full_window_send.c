#include "../client_common.h"

static void create_file(const char* path) { fclose(fopen(path, "w")); }

static void wait_for_file(const char* path) {
  while (access(path, F_OK) != 0) usleep(10000);
}

/* Ranks 1 and 2 compute and hold the send window of rank 0, which then sends 1 byte to rank 3.
   The argument says what rank 3 does:
     finalize_before   finalizes before that send
     finalize_known    the same, and a receive has told rank 0
     finalize_after    finalizes while the send is pending, because rank 4 has filled its push
   window short_timeouts    receives from rank 0, with timeouts of 20 ms polls             the same,
   with timeouts of 0 */
int main(int argument_count, char** arguments) {
  const char* mode = arguments[argument_count - 1];
  const int is_polled = strcmp(mode, "polls") == 0;
  const int is_received = is_polled || strcmp(mode, "short_timeouts") == 0;
  const banyan_job_info_t job = initialize_rank();
  banyan_message_t message;
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 0) {
    void* data = calloc(1, MIB);
    banyan_request_t requests[3];
    wait_for_file("computing1");
    wait_for_file("computing2");
    CHECK(banyan_isend(1, 0, data, MIB, &requests[0]));
    CHECK(banyan_isend(2, 0, data, MIB, &requests[1]));
    banyan_flush(500, NULL);
    if (strcmp(mode, "finalize_before") == 0) wait_for_file("finalized");
    if (strcmp(mode, "finalize_after") == 0) wait_for_file("filled");
    if (strcmp(mode, "finalize_known") == 0) banyan_recv(3, -1, &message);
    CHECK(banyan_isend(3, 0, data, 1, &requests[2]));
    banyan_flush(200, NULL);
    create_file("sent");
    const banyan_status_t status = banyan_wait(requests[2], 10000);
    const banyan_status_t expected = is_received ? BANYAN_OK : BANYAN_ERR_RANKS_LOST;
    printf("%s %s: %s\n", status == expected ? "PASS" : "FAULT", mode, banyan_strerror(status));
    create_file("completed");
  } else if (job.rank <= 2) {
    create_file(job.rank == 1 ? "computing1" : "computing2");
    wait_for_file("completed");
    CHECK(banyan_recv(0, -1, &message));
  } else if (job.rank == 4 && strcmp(mode, "finalize_after") == 0) {
    banyan_request_t request;
    wait_for_file("computing3");
    CHECK(banyan_isend(3, 0, calloc(1, MIB), MIB, &request));
    banyan_flush(500, NULL);
    create_file("filled");
  } else if (job.rank == 3) {
    create_file("computing3");
    if (strcmp(mode, "finalize_after") == 0) wait_for_file("sent");
    while (is_received && banyan_recv(0, is_polled ? 0 : 20, &message) == BANYAN_ERR_TIMEOUT) {
      usleep(1000);
    }
  }
  banyan_finalize();
  if (job.rank == 3) create_file("finalized");
}

/* Rank 0 has 1,023 pending fences and, unless CONTROL is 1, a second thread that waits in a
   streamed get. It then enters its 1,024th fence, and prints the status. */
#include <pthread.h>

#include "rank_support.h"

enum { kValueSize = 65536, kMaxPendingFenceCount = 1024 };

static void* read_value(void* argument) {
  verify_value(1, "contact", kValueSize);
  return argument;
}

int main(void) {
  static banyan_request_t requests[kMaxPendingFenceCount];
  const char* control = getenv("CONTROL");
  const int has_reader = control == NULL || strcmp(control, "1") != 0;
  banyan_rank_range_t ranges[] = {{0, 1}, {2, 1}};
  const banyan_rank_set_t pair = {ranges, 2};
  pthread_t reader;
  initialize_rank();
  put_value("contact", kValueSize);
  CHECK(banyan_fence(NULL, NULL));
  for (int index = 0; job.rank == 0 && index < kMaxPendingFenceCount - 1; ++index) {
    CHECK(banyan_ifence(&pair, &requests[index]));
  }
  record_step("ready");
  if (job.rank == 0) {
    wait_for_file("start_get");
    if (has_reader && pthread_create(&reader, NULL, read_value, NULL) != 0) return 2;
    usleep(300000);
    const banyan_status_t status = banyan_ifence(&pair, &requests[kMaxPendingFenceCount - 1]);
    printf("fence 1,024: %s\n", banyan_strerror(status));
    record_step("entered");
    if (has_reader) pthread_join(reader, NULL);
  }
  wait_for_file("entered");
  return banyan_finalize();
}

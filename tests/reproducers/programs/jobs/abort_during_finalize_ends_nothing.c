#include "../client_common.h"

/* A watchdog thread of rank 0 aborts at 2 s, while its banyan_finalize waits for a send to the
 * stuck rank 1. */
static void* abort_after_timeout(void* argument) {
  sleep(2);
  banyan_abort(7, "watchdog timeout");
  return argument;
}

int main(void) {
  if (initialize_rank().rank == 0) {
    banyan_request_t request;
    pthread_t thread;
    CHECK(banyan_isend(1, 0, calloc(16, MIB), 16 * MIB, &request));
    pthread_create(&thread, NULL, abort_after_timeout, NULL);
    if (is_control()) banyan_flush(-1, NULL);
    banyan_finalize();
  }
  pause();
}

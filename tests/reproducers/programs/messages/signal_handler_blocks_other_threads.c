#include "../client_common.h"

/* A thread of rank 0 is blocked in banyan_wait_for_failure when a signal handler runs on it for 6
   s. The main thread polls for a message of rank 1 meanwhile. */
static void handle_signal(int number) { sleep(6); }

static void* watch_failures(void* argument) {
  banyan_wait_for_failure(0, -1);
  return argument;
}

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 0) {
    pthread_t thread;
    banyan_message_t message;
    signal(SIGUSR1, handle_signal);
    pthread_create(&thread, NULL, watch_failures, NULL);
    usleep(500000);
    if (!is_control()) pthread_kill(thread, SIGUSR1);
    sleep(1);
    const double start_s = get_time_s();
    banyan_recv(1, 0, &message);
    const double duration_s = get_time_s() - start_s;
    printf("%s banyan_recv with timeout_ms = 0 took %.1f s\n", duration_s > 2 ? "FAULT" : "PASS",
           duration_s);
  } else {
    sleep(1);
    CHECK(banyan_send(0, 0, "x", 1, NULL));
  }
  banyan_finalize();
}

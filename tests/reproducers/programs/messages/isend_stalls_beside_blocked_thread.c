#include "../client_common.h"

/* Rank 0 has a thread that blocks in banyan_wait_for_failure. Its main thread calls banyan_isend
   and waits for the outcomes on the event descriptor. Its daemon pauses for 50 ms. Rank 1 does not
   receive; rank 2 does. */
static void* watch_failures(void* argument) {
  banyan_wait_for_failure(0, -1);
  return argument;
}

static char data[MIB];

static void fill_receiver(void) {
  do CHECK(banyan_send(1, 0, data, 60000, NULL));
  while (banyan_flush(300, NULL) == BANYAN_OK);
}

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  banyan_message_t message;
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 0) {
    struct pollfd event = {banyan_get_event_fd(), POLLIN};
    banyan_request_t request;
    pthread_t thread;
    sleep(2);
    fill_receiver();
    if (!is_control()) pthread_create(&thread, NULL, watch_failures, NULL);
    usleep(300000);
    const pid_t daemon_pid = atoi(getenv("BANYAN_DAEMON_PID"));
    kill(daemon_pid, SIGSTOP);
    usleep(50000);
    CHECK(banyan_isend(1, 0, data, MIB, &request));
    CHECK(banyan_isend(1, 0, data, MIB, &request));
    CHECK(banyan_isend(2, 0, data, 1, &request));
    kill(daemon_pid, SIGCONT);
    int is_readable = 1;
    do is_readable = poll(&event, 1, 8000);
    while (is_readable && banyan_wait(request, 0) == BANYAN_ERR_TIMEOUT);
    printf(is_readable ? "PASS the send to rank 2 has an outcome\n" : "FAULT no event in 8 s\n");
  } else if (job.rank == 1) {
    sleep(12);
  } else {
    const double start_s = get_time_s();
    usleep(300000);
    fill_receiver();
    CHECK(banyan_recv(0, -1, &message));
    printf("rank 2 received at %.1f s\n", get_time_s() - start_s);
  }
  banyan_finalize();
}

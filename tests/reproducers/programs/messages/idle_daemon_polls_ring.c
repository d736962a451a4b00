#include "../client_common.h"

static long count_wakeups(pid_t process_id) {
  char line[256];
  long count = 0;
  snprintf(line, sizeof line, "/proc/%d/status", process_id);
  FILE* file = fopen(line, "r");
  while (fgets(line, sizeof line, file)) sscanf(line, "voluntary_ctxt_switches: %ld", &count);
  fclose(file);
  return count;
}

/* Rank 0 has a send ring. During a 50 ms pause of its daemon it starts one large and 8 small sends,
   and then computes. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  const pid_t daemon_pid = atoi(getenv("BANYAN_DAEMON_PID"));
  void* data = calloc(4, MIB);
  banyan_request_t request;
  if (job.rank == 0) {
    for (int index = 0; index < 40; ++index) CHECK(banyan_send(2, 0, data, 8, NULL));
    CHECK(banyan_flush(-1, NULL));
    kill(daemon_pid, SIGSTOP);
    usleep(50000);
    for (int index = 0; index < 8; ++index) {
      if (index == 4 && !is_control()) CHECK(banyan_isend(1, 0, data, 4 * MIB, &request));
      CHECK(banyan_isend(2, 0, data, 8, &request));
    }
    kill(daemon_pid, SIGCONT);
    sleep(1);
    const long initial_count = count_wakeups(daemon_pid);
    sleep(3);
    const long rate = (count_wakeups(daemon_pid) - initial_count) / 3;
    printf("%s the idle daemon wakes %ld times per second\n", rate > 100 ? "FAULT" : "PASS", rate);
  }
  CHECK(banyan_flush(-1, NULL));
  CHECK(banyan_fence(NULL, NULL));
  banyan_finalize();
}

/* After a streamed fence, rank 0 twice stops the daemons of nodes 1-7 and times three gets of other
   nodes' values. Usage: fence_bypass FIRST_PAUSE_MS SECOND_PAUSE_MS */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

static int32_t daemon_pids[8];

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

static void signal_daemons(int signal_number) {
  for (int node = 1; node < 8; ++node) kill(daemon_pids[node], signal_number);
}

static void resume_daemons(int signal_number) { (void)signal_number, signal_daemons(SIGCONT); }

/* Returns the longest duration of a get, in seconds. */
static double time_gets(int pause_ms, const unsigned* owners) {
  double max_duration = 0;
  if (pause_ms > 0) signal_daemons(SIGSTOP);
  setitimer(ITIMER_REAL, &(struct itimerval){.it_value = {pause_ms / 1000, pause_ms % 1000 * 1000}},
            NULL);
  for (int index = 0; index < 3; ++index) {
    const void* value;
    size_t size;
    const double start_time = get_time();
    if (banyan_get(owners[index], "key", &value, &size)) banyan_abort(2, "banyan_get failed");
    if (get_time() - start_time > max_duration) max_duration = get_time() - start_time;
  }
  for (const double end_time = get_time() + pause_ms / 1e3 + 2; get_time() < end_time;)
    usleep(10000);
  return max_duration;
}

int main(int argc, char** argv) {
  static char buffer[32 << 10];
  banyan_job_info_t info;
  if (argc != 3 || banyan_init() || banyan_get_job_info(&info)) return 2;
  if (info.rank < 8) daemon_pids[info.rank] = getppid();
  if (banyan_allreduce(NULL, daemon_pids, daemon_pids, 8, BANYAN_INT32, BANYAN_SUM, NULL)) return 2;
  sleep(1);
  banyan_put("key", buffer, sizeof buffer);
  if (banyan_fence(NULL, NULL)) return 2;
  if (info.rank == 0) {
    signal(SIGALRM, resume_daemons);
    sleep(1);
    const double first_duration = time_gets(atoi(argv[1]), (unsigned[]){41, 50, 23});
    const double second_duration = time_gets(atoi(argv[2]), (unsigned[]){57, 30, 47});
    printf("%slongest get: %.2f s in the first pause, %.2f s in the second\n",
           second_duration > 2 ? "BUG: " : "", first_duration, second_duration);
  }
  return banyan_fence(NULL, NULL) || banyan_finalize();
}

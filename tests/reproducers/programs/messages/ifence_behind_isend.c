/* Stops its daemon for 2 s unless argv[1] is "control", and times banyan_ifence after a
   banyan_isend of 16 MiB. Exits with 3 if the call takes over 1 s. */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static char data[16 << 20];
static pid_t daemon_pid;

static void continue_daemon(int signal_number) { kill(daemon_pid, SIGCONT); }

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int argc, char** argv) {
  banyan_job_info_t info;
  banyan_request_t send_request, fence_request;
  banyan_message_t message;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL))
    return 2;
  if (info.rank != 0)
    return banyan_recv(0, BANYAN_NO_TIMEOUT, &message) || banyan_fence(NULL, NULL) ||
                   banyan_finalize()
               ? 2
               : 0;

  daemon_pid = atoi(getenv("BANYAN_DAEMON_PID"));
  if (daemon_pid <= 1) return 2;
  if (strcmp(argv[1], "control") != 0) {
    signal(SIGALRM, continue_daemon);
    alarm(2);
    kill(daemon_pid, SIGSTOP);
  }
  if (banyan_isend(1, 0, data, sizeof data, &send_request)) return 2;
  const double start_time = get_time();
  if (banyan_ifence(NULL, &fence_request)) return 2;
  const double duration = get_time() - start_time;
  printf("banyan_ifence took %.2f s\n", duration);
  if (banyan_wait(send_request, BANYAN_NO_TIMEOUT) ||
      banyan_wait(fence_request, BANYAN_NO_TIMEOUT) || banyan_finalize())
    return 2;
  return duration > 1 ? 3 : 0;
}

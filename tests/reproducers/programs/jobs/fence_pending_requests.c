/* Every rank but the last enters FENCE_COUNT fences with banyan_ifence. The last rank then dies.
   Usage: fence_pending_requests FENCE_COUNT */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double get_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_MONOTONIC, &time);
  return time.tv_sec + time.tv_nsec * 1e-9;
}

int main(int argc, char** argv) {
  static banyan_request_t requests[1024];
  banyan_job_info_t info;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL))
    return 2;
  if (info.rank == info.rank_count - 1) sleep(5), raise(SIGKILL);
  const int fence_count = atoi(argv[1]);
  for (int index = 0; index < fence_count; ++index) banyan_ifence(NULL, &requests[index]);
  banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT);
  const double death_time = get_time();
  const int status = banyan_wait(requests[fence_count - 1], BANYAN_NO_TIMEOUT);
  const double delay = get_time() - death_time;
  if (info.rank == 0) {
    printf("%sfence %d returned status %d %.2f s after the death\n", delay > 10 ? "BUG: " : "",
           fence_count, status, delay);
  }
  return banyan_finalize();
}

/* Rank 1 prints its daemon's process id and sleeps. Rank 0 enters a fence and prints the time at
 * which it returns. */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

int main(void) {
  banyan_job_info_t info;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&info) != BANYAN_OK) return 2;
  if (info.rank == 1) {
    printf("daemon %s\n", getenv("BANYAN_DAEMON_PID"));
    fflush(stdout);
    pause();
  }
  banyan_status_t status = banyan_fence(NULL, NULL);
  struct timespec now;
  clock_gettime(CLOCK_REALTIME, &now);
  printf("fence %lld %s\n", now.tv_sec * 1000LL + now.tv_nsec / 1000000, banyan_strerror(status));
  fflush(stdout);
  return banyan_finalize();
}

// Rank 1 enters a fence and is killed. Rank 0 enters that fence once rank 1's wrapper has created
// the file `crashed`, prints the outcome and aborts the job.
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

int main(void) {
  banyan_job_info_t job;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 99;
  if (job.rank == 1) {
    banyan_request_t request = 0;
    if (banyan_ifence(NULL, &request) != BANYAN_OK) return 99;
    raise(SIGKILL);
  }
  while (access("crashed", F_OK) != 0) usleep(1000);
  puts(banyan_fence(NULL, NULL) == BANYAN_ERR_RANKS_LOST ? "lost" : "passed");
  banyan_abort(3, "a rank is lost");
}

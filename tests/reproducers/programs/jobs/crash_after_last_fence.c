/* Rank 1 is killed after the last fence, unless CONTROL=1. The others finalize. */
#include "../client_common.h"

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 1 && !is_control()) raise(SIGKILL);
  return banyan_finalize();
}

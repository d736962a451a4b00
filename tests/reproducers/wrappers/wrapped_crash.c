/* Rank 0 writes the outcome of a fence and of a wait for a death to the file "outcome". The
   argument says what rank 1 does:
     crash     is killed before the fence
     entered   is killed after it has entered the fence, and before rank 0 does
     aborted   as crash, and rank 0 then aborts the job
     finalize  passes the fence and finalizes */
#include "../client_common.h"

enum { kFenceTimeoutMs = 10500, kFalseDeathTimeoutMs = 5000 };

int main(int argument_count, char** arguments) {
  const char* mode = arguments[argument_count - 1];
  const int is_healthy = strcmp(mode, "finalize") == 0;
  const banyan_rank_t rank = initialize_rank().rank;
  banyan_request_t request;
  CHECK(banyan_fence(NULL, NULL));
  if (rank == 1) {
    if (is_healthy) return banyan_fence(NULL, NULL) || banyan_finalize();
    if (strcmp(mode, "entered") == 0) CHECK(banyan_ifence(NULL, &request));
    raise(SIGKILL);
  }
  while (!is_healthy && access("ended", F_OK) != 0) usleep(10000);
  CHECK(banyan_ifence(NULL, &request));
  const banyan_status_t status = banyan_wait(request, kFenceTimeoutMs);
  const int has_death = banyan_wait_for_failure(0, kFalseDeathTimeoutMs) == BANYAN_OK;
  FILE* file = fopen("outcome", "w");
  fprintf(file, "fence %d death %d", status, has_death);
  fclose(file);
  if (strcmp(mode, "aborted") == 0) banyan_abort(3, "a rank is lost");
  CHECK(banyan_finalize());
  return fclose(fopen("finalized", "w"));
}

/* Rank 1 is killed while rank 0 is in a fence. */
#include "../client_common.h"

#define TIMEOUT_MS 10500

int main(void) {
  if (initialize_rank().rank == 1) raise(SIGKILL);
  banyan_request_t request;
  CHECK(banyan_ifence(NULL, &request));
  const banyan_status_t status = banyan_wait(request, TIMEOUT_MS);
  printf("%sfence status %d\n", status == BANYAN_ERR_TIMEOUT ? "BUG: " : "", status);
  banyan_abort(3, "the measurement is complete");
}

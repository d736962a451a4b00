#include "../client_common.h"

/* The ranks use libbanyan for the wireup only. Afterwards node 1 is lost, and rank 0 waits for its
 * peer. */
int main(void) {
  if (!is_control()) {
    initialize_rank();
    CHECK(banyan_put("address", "contact data", 12));
    CHECK(banyan_fence(NULL, NULL));
    CHECK(banyan_finalize());
  }
  sleep(1);
  if (atoi(getenv("BANYAN_RANK")) == 1) kill(atoi(getenv("BANYAN_DAEMON_PID")), SIGKILL);
  pause();
}

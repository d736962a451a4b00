/* Every rank sends four messages of 1 MiB to every other rank, and receives theirs.
   Exits with 3 if a blocked receive gets nothing for 15 s. */
#include <banyan.h>
#include <stdio.h>
#include <unistd.h>

enum { kMessageCount = 4, kTimeoutMs = 15000 };
static char data[1 << 20];

int main(void) {
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  for (banyan_rank_t peer = 0; peer < info.rank_count; ++peer) {
    for (int index = 0; index < kMessageCount && peer != info.rank; ++index) {
      banyan_request_t request;
      if (banyan_isend(peer, index, data, sizeof data, &request)) return 2;
    }
  }
  for (banyan_rank_t peer = 0; peer < info.rank_count; ++peer) {
    for (int index = 0; index < kMessageCount && peer != info.rank; ++index) {
      banyan_message_t message;
      const banyan_status_t status = banyan_recv(peer, kTimeoutMs, &message);
      if (status != BANYAN_OK) {
        printf("rank %u, message %d from rank %u: %s\n", info.rank, index, peer,
               banyan_strerror(status));
        banyan_abort(3, "a message has not arrived");
      }
      banyan_free_message(&message);
    }
  }
  return banyan_fence(NULL, NULL) || banyan_finalize() ? 2 : 0;
}

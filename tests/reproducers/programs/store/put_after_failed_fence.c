/* Rank 1 puts argv[1] KiB. Rank 2 enters the fence first and stops its daemon, so that the fence
   fails after that value has reached node 0. Rank 0 then puts 8 MiB, fences alone and prints the
   status. */
#include <signal.h>
#include <unistd.h>

#include "../client_common.h"

static void put_bytes(size_t size) {
  void* value = calloc(1, size);
  CHECK(banyan_put("value", value, size));
  free(value);
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const banyan_job_info_t job = initialize_rank();
  if (job.rank == 2) {
    banyan_request_t request;
    CHECK(banyan_ifence(NULL, &request));
    sleep(1);
    kill(getppid(), SIGSTOP);
    fclose(fopen("stopped", "w"));
    sleep(2);
    kill(getppid(), SIGKILL);
    return 0;
  }
  while (access("stopped", F_OK) != 0) usleep(10000);
  if (job.rank == 1) put_bytes((size_t)atoi(argv[1]) << 10);
  if (banyan_fence(NULL, NULL) != BANYAN_ERR_RANKS_LOST) return 2;
  if (job.rank == 0) {
    put_bytes((size_t)8 << 20);
    banyan_rank_range_t range = {0, 1};
    const banyan_rank_set_t self = {&range, 1};
    printf("second fence: %s\n", banyan_strerror(banyan_fence(&self, NULL)));
  }
  banyan_finalize();
  return 0;
}

#include "../client_common.h"

/* Rank 1 sends MESSAGE_COUNT messages of MESSAGE_SIZE bytes to rank 0, rank 2 dies at 1 s, and
   ranks 0 and 1 read the dead set at 13 s. */
int main(int argc, char** argv) {
  const int message_count = is_control() ? 0 : atoi(argv[1]), message_size = atoi(argv[2]);
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 2) {
    sleep(1);
    raise(SIGKILL);
  }
  if (job.rank == 1) {
    usleep(200000);
    void* data = calloc(1, message_size);
    for (int index = 0; index < message_count; ++index)
      CHECK(banyan_send(0, 0, data, message_size, NULL));
  }
  sleep(13);
  banyan_rank_set_t dead_ranks;
  uint64_t epoch;
  int stale_count = 0;
  for (; CHECK(banyan_get_dead_ranks(&dead_ranks, &epoch)), epoch == 0; usleep(100000))
    ++stale_count;
  printf(
      "%s rank %u: 12 s after the death, %d calls of banyan_get_dead_ranks gave BANYAN_OK and an "
      "empty set\n",
      stale_count > 0 ? "FAULT" : "PASS", job.rank, stale_count);
  banyan_finalize();
}

/* Once the file "gate" exists, each rank sends 8 MiB to every rank, and receives nothing. */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  static char data[8 << 20];
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info)) return 2;
  puts(getenv("BANYAN_DAEMON_PID"));
  fflush(stdout);
  while (access("gate", F_OK) != 0) usleep(10000);
  for (banyan_rank_t rank = 0; rank < info.rank_count; rank++) {
    banyan_send(rank, 0, data, sizeof data, NULL);
  }
  return pause();
}

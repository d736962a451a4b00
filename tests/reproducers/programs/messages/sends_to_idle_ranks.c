/* Every rank starts two sends of 4 MiB to ranks that never receive. Rank 0 prints by how many KiB
   its daemon's anonymous memory has grown, and ends the job with status 7. */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static char data[4 << 20];

static long read_daemon_memory_kib(void) {
  char line[256];
  long size_kib = 0;
  snprintf(line, sizeof line, "/proc/%s/status", getenv("BANYAN_DAEMON_PID"));
  FILE* file = fopen(line, "r");
  while (fgets(line, sizeof line, file) != NULL && sscanf(line, "RssAnon: %ld", &size_kib) != 1)
    continue;
  fclose(file);
  return size_kib;
}

int main(void) {
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info) || banyan_fence(NULL, NULL)) return 2;
  const long initial_kib = read_daemon_memory_kib();
  if (banyan_fence(NULL, NULL)) return 2;
  for (unsigned index = 1; index <= 2; ++index) {
    banyan_request_t request;
    const banyan_rank_t destination =
        (info.rank + index * (info.rank_count / 2 + 1)) % info.rank_count;
    if (banyan_isend(destination, 0, data, sizeof data, &request)) return 2;
  }
  if (info.rank != 0) pause();
  sleep(8);
  printf("%ld\n", read_daemon_memory_kib() - initial_kib);
  banyan_abort(7, "the measurement is complete");
}

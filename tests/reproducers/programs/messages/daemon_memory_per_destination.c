#include "../client_common.h"

static long read_daemon_memory_kib(void) {
  char line[256];
  long size_kib = 0;
  snprintf(line, sizeof line, "/proc/%s/status", getenv("BANYAN_DAEMON_PID"));
  FILE* file = fopen(line, "r");
  while (fgets(line, sizeof line, file)) sscanf(line, "VmRSS: %ld", &size_kib);
  fclose(file);
  return size_kib;
}

/* Every rank sends one 8-byte message to every rank, and receives after every 16. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  const long initial_kib = read_daemon_memory_kib();
  CHECK(banyan_fence(NULL, NULL));
  for (uint32_t step = 1; step <= job.rank_count; ++step) {
    CHECK(banyan_send((job.rank + (is_control() ? 1 : step)) % job.rank_count, 0, "1234567", 8,
                      NULL));
    for (int index = 0; index < 16 && step % 16 == 0; ++index) {
      banyan_message_t message;
      CHECK(banyan_recv(BANYAN_ANY_RANK, -1, &message));
      banyan_free_message(&message);
    }
  }
  CHECK(banyan_flush(-1, NULL));
  CHECK(banyan_fence(NULL, NULL));
  const long growth_mib = (read_daemon_memory_kib() - initial_kib) >> 10;
  if (job.rank == 0)
    printf("%s the daemon grew by %ld MiB\n", growth_mib >= 64 ? "FAULT" : "PASS", growth_mib);
  CHECK(banyan_fence(NULL, NULL));
  banyan_finalize();
}

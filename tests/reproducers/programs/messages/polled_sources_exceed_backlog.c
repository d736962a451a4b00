#include "../client_common.h"

/* Every other rank sends 16 MiB to rank 0. That waits, polls each source once, and waits again. */
int main(void) {
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank > 0) {
    banyan_send(0, 0, calloc(16, MIB), 16 * MIB, NULL);
  } else {
    sleep(2);
    banyan_wait_for_failure(0, 2000);
    for (uint32_t source = job.rank_count - 1; source > 0 && !is_control(); --source) {
      banyan_message_t message;
      banyan_recv(source, 0, &message);
      banyan_free_message(&message);
    }
    banyan_wait_for_failure(0, 8000);
    char line[256];
    long peak_kib = 0;
    for (FILE* file = fopen("/proc/self/status", "r"); fgets(line, sizeof line, file);)
      sscanf(line, "VmHWM: %ld", &peak_kib);
    printf("%s the receiver's peak resident memory is %ld MiB\n",
           peak_kib > 128 << 10 ? "FAULT" : "PASS", peak_kib >> 10);
  }
  banyan_finalize();
}

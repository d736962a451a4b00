#include "../client_common.h"

/* Every other rank sends one message to rank 0, which frees each message at once. */
int main(int argc, char** argv) {
  const size_t message_size = atol(argv[1]);
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank > 0) {
    banyan_send(0, 0, calloc(1, message_size), message_size, NULL);
  } else {
    sleep(1);
    banyan_status_t status = BANYAN_OK;
    uint32_t source = 1;
    banyan_message_t message;
    for (; source < job.rank_count && (status = banyan_recv(source, -1, &message)) == BANYAN_OK;
         ++source) {
      banyan_free_message(&message);
    }
    char line[256];
    for (FILE* file = fopen("/proc/self/status", "r"); fgets(line, sizeof line, file);) {
      if (strstr(line, "VmPeak")) fputs(line, stdout);
    }
    printf("%s received %u of %u messages; last status: %s\n", status ? "FAULT" : "PASS",
           source - 1, job.rank_count - 1, banyan_strerror(status));
  }
  banyan_finalize();
}

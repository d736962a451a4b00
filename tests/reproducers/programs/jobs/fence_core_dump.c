/* Rank 1 maps MAPPING_GIB GiB, touches one page and gets SIGSEGV while rank 0 is in a fence.
   Usage: fence_core_dump MAPPING_GIB */
#include "../client_common.h"
// client_common.h defines _GNU_SOURCE, so it precedes the system headers.
#include <sys/mman.h>

#define TIMEOUT_MS 11000

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  const banyan_job_info_t job = initialize_rank();
  if (job.rank == 1) {
    char* memory = mmap(NULL, (size_t)atoi(argv[1]) << 30, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) banyan_abort(2, "mmap failed");
    memory[0] = 1;
  }
  signal(SIGTERM, SIG_IGN);
  pid_t pid = getpid();
  CHECK(banyan_broadcast(NULL, 1, &pid, sizeof pid, NULL));
  if (job.rank == 1) raise(SIGSEGV);

  const double crash_time_s = get_time_s();
  banyan_request_t request;
  CHECK(banyan_ifence(NULL, &request));
  const banyan_status_t status = banyan_wait(request, TIMEOUT_MS);
  printf("%safter %.1f s: fence status %d, death reported: %s\n",
         status == BANYAN_ERR_TIMEOUT ? "BUG: " : "", get_time_s() - crash_time_s, status,
         banyan_wait_for_failure(0, 0) == BANYAN_OK ? "yes" : "no");
  fflush(stdout);
  kill(pid, SIGKILL); /* ends the dump */
  banyan_abort(3, "the measurement is complete");
}

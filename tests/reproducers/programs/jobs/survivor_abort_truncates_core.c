/* Rank 1 maps MAPPING_GIB GiB, touches one page and gets SIGSEGV. Rank 0 calls banyan_abort when
   its fence fails, or finalizes if ACTION is "finalize".
   Usage: survivor_abort_truncates_core MAPPING_GIB ACTION */
#include "../client_common.h"
// client_common.h defines _GNU_SOURCE, so it precedes the system headers.
#include <string.h>
#include <sys/mman.h>

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const banyan_job_info_t job = initialize_rank();
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 1) {
    char* memory = mmap(NULL, (size_t)atoi(argv[1]) << 30, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
    if (memory == MAP_FAILED) banyan_abort(2, "mmap failed");
    memory[0] = 1;
    raise(SIGSEGV);
  }
  if (banyan_fence(NULL, NULL) != BANYAN_OK && strcmp(argv[2], "finalize") != 0) {
    banyan_abort(3, "the fence failed");
  }
  banyan_finalize();
  return 0;
}

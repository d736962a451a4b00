/* Rank 1 touches 3 GiB and gets SIGKILL. Rank 0 aborts when its fence fails; the others compute. */
#include "../client_common.h"

#include <sys/mman.h>

int main(void) {
  const banyan_job_info_t job = initialize_rank();
  if (job.rank == 1) {
    const size_t size = (size_t)3072 * MIB;
    char* memory = mmap(NULL, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (memory == MAP_FAILED) banyan_abort(2, "mmap failed");
    madvise(memory, size, MADV_NOHUGEPAGE);
    memset(memory, 1, size);
  }
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 1) raise(SIGKILL);
  if (job.rank == 0 && banyan_fence(NULL, NULL) != BANYAN_OK) banyan_abort(9, "the fence failed");
  for (;;) continue;
}

/* Puts 64 KiB, fences, and reads every rank's value once the file `start_gets` exists. */
#include <banyan.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kValueSize = 65536 };

static void fill_value(unsigned char* value, uint64_t state) {
  for (size_t index = 0; index < kValueSize; ++index)
    value[index] = (state = state * 6364136223846793005ULL + 1) >> 56;
}

static void record_step(const char* path, banyan_rank_t rank) {
  dprintf(open(path, O_WRONLY | O_CREAT | O_APPEND, 0600), "%u %d\n", rank, getppid());
}

int main(void) {
  static unsigned char expected_value[kValueSize];
  banyan_job_info_t job;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 9;
  fill_value(expected_value, job.rank);
  if (banyan_put("contact", expected_value, kValueSize) != BANYAN_OK ||
      banyan_fence(NULL, NULL) != BANYAN_OK)
    return 9;
  record_step("fenced", job.rank);
  while (access("start_gets", F_OK) != 0) usleep(50000);
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    const void* value;
    size_t size;
    fill_value(expected_value, rank);
    if (banyan_get(rank, "contact", &value, &size) != BANYAN_OK ||
        memcmp(value, expected_value, kValueSize) != 0)
      return 8;
  }
  record_step("complete", job.rank);
  return banyan_finalize();
}

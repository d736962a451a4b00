/* Usage: gated_reader VALUE_SIZE READ_COUNT GATE_FILE

   Puts a value, passes a fence and prints "fenced RANK DAEMON_PID". Once it has a shared lock on
   GATE_FILE, it verifies the values of READ_COUNT distinct ranks, and prints
   "read RANK MONOTONIC_SECONDS" or "error RANK OWNER STATUS". It then runs until it is killed. */
#include <banyan.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/file.h>
#include <time.h>
#include <unistd.h>

/* A prime that divides no rank count of a test, so that the owners are distinct. */
enum { kOwnerStride = 37 };

/* Incompressible bytes from xorshift64. `value` has space for `size` rounded up to 8 bytes. */
static void fill_value(unsigned char* value, size_t size, banyan_rank_t owner) {
  uint64_t state = (owner + UINT64_C(1)) * UINT64_C(0x9e3779b97f4a7c15);
  for (size_t offset = 0; offset < size; offset += sizeof state) {
    state ^= state << 13;
    state ^= state >> 7;
    state ^= state << 17;
    memcpy(value + offset, &state, sizeof state);
  }
}

static void read_values(const banyan_job_info_t* job, uint32_t read_count, unsigned char* expected,
                        size_t expected_size) {
  for (uint32_t index = 1; index <= read_count; ++index) {
    const banyan_rank_t owner = (job->rank + (index * kOwnerStride)) % job->rank_count;
    const void* value = NULL;
    size_t size = 0;
    const banyan_status_t status = banyan_get(owner, "value", &value, &size);
    fill_value(expected, expected_size, owner);
    if (status != BANYAN_OK || size != expected_size || memcmp(value, expected, size) != 0) {
      printf("error %u %u %d\n", job->rank, owner, status);
      return;
    }
  }
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  printf("read %u %ld.%09ld\n", job->rank, now.tv_sec, now.tv_nsec);
}

int main(int argc, char** argv) {
  static unsigned char value[1 << 17];
  banyan_job_info_t job;
  if (argc != 4 || banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) return 1;
  const size_t size = strtoul(argv[1], NULL, 10);
  if (size > sizeof value) return 1;
  setvbuf(stdout, NULL, _IOLBF, 0);
  fill_value(value, size, job.rank);
  if (banyan_put("value", value, size) != BANYAN_OK) return 1;
  if (banyan_fence(NULL, NULL) != BANYAN_OK) return 1;
  printf("fenced %u %d\n", job.rank, getppid());
  const int gate = open(argv[3], O_RDONLY | O_CLOEXEC);
  if (gate < 0 || flock(gate, LOCK_SH) != 0) return 1;
  read_values(&job, (uint32_t)strtoul(argv[2], NULL, 10), value, size);
  pause();
  return 1;
}

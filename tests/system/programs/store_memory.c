/* Usage: store_memory lock-before|lock-after|overwrite|grow
   Prints one line about a store whose limit is far above, or below, what the ranks put. */
#include <banyan.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>

enum { kValueSize = 1 << 20, kStepCount = 48 };
static char value[kValueSize];

static void lock_memory(int flags) {
  if (mlockall(flags) != 0) err(1, "mlockall");
}

static void print_resident_shared_memory(void) {
  char line[256];
  FILE* status = fopen("/proc/self/status", "r");
  while (fgets(line, sizeof line, status) != NULL) {
    if (strncmp(line, "RssShmem:", 9) == 0) printf("%ld\n", strtol(line + 9, NULL, 10));
  }
  fclose(status);
}

static void overwrite_until_full(void) {
  banyan_status_t status = BANYAN_OK;
  while (status == BANYAN_OK) {
    banyan_put("state", value, sizeof value);
    status = banyan_fence(NULL, NULL);
  }
  int sum = 1;
  banyan_rank_set_t survivors;
  printf("%d %d", status, banyan_fence(NULL, NULL));
  printf(" %d", banyan_allreduce(NULL, &sum, &sum, 1, BANYAN_INT32, BANYAN_SUM, NULL));
  printf(" %d %d\n", sum, banyan_shrink(NULL, &survivors));
  banyan_free_rank_set(&survivors);
}

/* The pointers of all steps must stay valid while the mapping of the store grows. */
static void verify_growing_store(banyan_rank_t peer) {
  const void* pointers[kStepCount];
  for (int step = 0; step < kStepCount; ++step) {
    const char key[] = {(char)('0' + step), 0};
    size_t size = 0;
    memset(value, step, sizeof value);
    if (banyan_put(key, value, sizeof value) || banyan_fence(NULL, NULL) ||
        banyan_get(peer, key, &pointers[step], &size) || size != sizeof value) {
      errx(1, "step %d failed", step);
    }
  }
  for (int step = 0; step < kStepCount; ++step) {
    memset(value, step, sizeof value);
    if (memcmp(pointers[step], value, sizeof value) != 0) errx(1, "value %d changed", step);
  }
  puts("verified");
}

int main(int argc, char** argv) {
  if (argc != 2) errx(2, "expected one argument");
  if (strcmp(argv[1], "lock-before") == 0) lock_memory(MCL_CURRENT | MCL_FUTURE);
  banyan_job_info_t job;
  if (banyan_init() != BANYAN_OK || banyan_get_job_info(&job) != BANYAN_OK) errx(1, "no daemon");
  if (strcmp(argv[1], "lock-after") == 0) lock_memory(MCL_CURRENT);
  if (strcmp(argv[1], "overwrite") == 0) {
    overwrite_until_full();
  } else if (strcmp(argv[1], "grow") == 0) {
    verify_growing_store((job.rank + 1) % job.rank_count);
  } else {
    print_resident_shared_memory();
  }
  return banyan_finalize();
}

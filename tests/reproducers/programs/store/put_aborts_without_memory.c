#include <sys/resource.h>

#include "../client_common.h"

/* The rank leaves itself 4 MiB of address space, and puts 16 MiB. */
int main(void) {
  initialize_rank();
  void* value = calloc(16, MIB);
  size_t page_count = 0;
  FILE* file = fopen("/proc/self/statm", "r");
  if (fscanf(file, "%zu", &page_count) != 1) return 2;
  fclose(file);
  const struct rlimit limit = {page_count * getpagesize() + 4 * MIB, RLIM_INFINITY};
  if (!is_control()) setrlimit(RLIMIT_AS, &limit);
  const banyan_status_t status = banyan_put("key", value, 16 * MIB);
  CHECK(banyan_put("key", value, 8));
  CHECK(banyan_fence(NULL, NULL));
  const banyan_status_t expected = is_control() ? BANYAN_OK : BANYAN_ERR_LIMIT_EXCEEDED;
  printf("%s the put gave: %s\n", status == expected ? "PASS" : "FAULT", banyan_strerror(status));
  free(value);
  banyan_finalize();
}

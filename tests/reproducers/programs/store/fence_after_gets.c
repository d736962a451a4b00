/* Every rank puts 128 KiB and fences, and rank 0 gets READ_COUNT values. Every rank then puts 48
   KiB and fences. Usage: fence_after_gets READ_COUNT */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static char buffer[128 << 10];
  banyan_job_info_t info;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  if (banyan_put("first", buffer, sizeof buffer) || banyan_fence(NULL, NULL)) return 2;
  for (int index = 1; info.rank == 0 && index <= atoi(argv[1]); ++index) {
    const void* value;
    size_t size;
    /* The stride varies, so that no read-ahead starts. */
    if (banyan_get(index * (index + 1) / 2 % info.rank_count, "first", &value, &size)) return 2;
  }
  if (banyan_put("second", buffer, 48 << 10)) return 2;
  const int status = banyan_fence(NULL, NULL);
  if (info.rank == 0) printf("%ssecond fence: status %d\n", status ? "BUG: " : "", status);
  return banyan_finalize();
}

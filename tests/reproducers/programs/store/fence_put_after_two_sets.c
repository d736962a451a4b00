/* Every rank puts 128 KiB. All ranks but rank 0 fence, and then all ranks. Rank 1 then puts
   LATE_KIB KiB, and all fence again. Usage: fence_put_after_two_sets LATE_KIB */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>

int main(int argc, char** argv) {
  static char buffer[16 << 20];
  banyan_job_info_t info;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  banyan_put("table", buffer, 128 << 10);
  banyan_rank_range_t range = {1, info.rank_count - 1};
  banyan_rank_set_t subset = {&range, 1};
  if ((info.rank > 0 && banyan_fence(&subset, NULL)) || banyan_fence(NULL, NULL)) return 2;
  if (info.rank == 1) banyan_put("late", buffer, atoi(argv[1]) << 10);
  const banyan_status_t status = banyan_fence(NULL, NULL);
  if (info.rank == 0) printf("%sthird fence: %s\n", status ? "BUG: " : "", banyan_strerror(status));
  return banyan_finalize();
}

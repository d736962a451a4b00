/* After a streamed fence the ranks of node 1 finalize one by one, INTERVAL_MS apart. After 20 s the
   16 holders of node 2's values (nodes 2, 6, ... 62) are lost, and rank 0 gets every value. Usage:
   fence_staggered_exits INTERVAL_MS */
#include <banyan.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  static char buffer[32 << 10];
  banyan_job_info_t info;
  if (argc != 2 || banyan_init() || banyan_get_job_info(&info)) return 2;
  banyan_put("key", buffer, sizeof buffer);
  if (banyan_fence(NULL, NULL)) return 2;
  if (info.node_index == 1) usleep(info.local_rank * atoi(argv[1]) * 1000);
  if (info.node_index % 4 == 2) sleep(20), kill(getppid(), SIGKILL), pause();
  if (info.rank == 0) {
    unsigned value_count = 0;
    sleep(25);
    for (unsigned owner = 0; owner < info.rank_count; ++owner) {
      const void* value;
      size_t size;
      value_count += banyan_get(owner, "key", &value, &size) == BANYAN_OK;
    }
    printf("%s values are readable\n", value_count == info.rank_count ? "all" : "only some");
  }
  return banyan_finalize();
}

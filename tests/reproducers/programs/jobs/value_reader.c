/* Puts 20,000 bytes, fences, and writes its daemon's pid to "pid.RANK". After the first death it
 * gets every rank's value. */
#include <banyan.h>
#include <stdio.h>
#include <stdlib.h>

int main(void) {
  static char value[20000];
  char path[32];
  banyan_job_info_t info;
  if (banyan_init() || banyan_get_job_info(&info)) return 2;
  srand(info.rank + 1);
  for (size_t i = 0; i < sizeof value; i++) value[i] = rand();
  if (banyan_put("key", value, sizeof value) || banyan_fence(NULL, NULL)) return 2;
  sprintf(path, "pid.%u", info.rank);
  FILE* file = fopen(path, "w");
  fprintf(file, "%s\n", getenv("BANYAN_DAEMON_PID"));
  fclose(file);
  banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT);
  for (banyan_rank_t owner = 0; owner < info.rank_count; owner++) {
    const void* data;
    size_t size;
    if (banyan_get(owner, "key", &data, &size) || size != sizeof value) return 3;
  }
  printf("complete\n");
  return banyan_finalize();
}

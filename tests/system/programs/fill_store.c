/* Usage: fill_store SIZE_MIB GATE_FILE
   Each rank puts SIZE_MIB, enters a fence, prints "fence STATUS" and exits once GATE_FILE exists.
 */
#include <banyan.h>
#include <err.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(int argc, char** argv) {
  if (argc != 3) errx(2, "expected SIZE_MIB GATE_FILE");
  const size_t size = strtoul(argv[1], NULL, 10) << 20;
  void* value = calloc(size, 1);
  if (banyan_init() != BANYAN_OK) errx(1, "banyan_init failed");
  if (banyan_put("key", value, size) != BANYAN_OK) errx(1, "banyan_put failed");
  free(value);
  printf("fence %d\n", banyan_fence(NULL, NULL));
  fflush(stdout);
  while (access(argv[2], F_OK) != 0) usleep(10000);
  return banyan_finalize();
}

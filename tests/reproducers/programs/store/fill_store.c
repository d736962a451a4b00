/* Each rank puts argv[1] values of 1 MiB and fences. With argv[2], a second fence follows,
   with a value of that many KiB. */
#include "../client_common.h"

int main(int argc, char** argv) {
  const banyan_job_info_t job = initialize_rank();
  unsigned* value = malloc(MIB);
  for (size_t index = 0; index < MIB / sizeof *value; ++index) value[index] = mrand48();
  for (int index = 0; argc > 1 && index < atoi(argv[1]); ++index) {
    char key[16];
    snprintf(key, sizeof key, "%d", index);
    CHECK(banyan_put(key, value, MIB));
  }
  printf("rank %u, fence: %.14s\n", job.rank, banyan_strerror(banyan_fence(NULL, NULL)));
  if (argc > 2) {
    CHECK(banyan_put("last", value, (size_t)atoi(argv[2]) << 10));
    CHECK(banyan_fence(NULL, NULL));
  }
  banyan_finalize();
  return 0;
}

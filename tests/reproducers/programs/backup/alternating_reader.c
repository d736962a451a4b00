/* Ranks 0 to 3 put argv[1] values of 2 KB each. Rank 0 then gets each key of ranks 1 and 2:
   alternately, or all of one rank first if CONTROL is 1. It prints the time of the gets in seconds.
 */
#include "rank_support.h"

enum { kValueSize = 2048, kWriterCount = 4 };

static void verify_key(banyan_rank_t owner, int key_index) {
  char key[32];
  snprintf(key, sizeof key, "key%d", key_index);
  verify_value(owner, key, kValueSize);
}

int main(int argc, char** argv) {
  const int key_count = argc > 1 ? atoi(argv[1]) : 1000;
  const char* control = getenv("CONTROL");
  const int is_alternating = control == NULL || strcmp(control, "1") != 0;
  initialize_rank();
  for (int index = 0; job.rank < kWriterCount && index < key_count; ++index) {
    char key[32];
    snprintf(key, sizeof key, "key%d", index);
    put_value(key, kValueSize);
  }
  CHECK(banyan_fence(NULL, NULL));
  if (job.rank == 0) {
    const double start_time_s = get_time_s();
    for (int index = 0; index < 2 * key_count; ++index) {
      if (is_alternating) {
        verify_key(1 + index % 2, index / 2);
      } else {
        verify_key(1 + index / key_count, index % key_count);
      }
    }
    printf("%.2f\n", get_time_s() - start_time_s);
  }
  return banyan_finalize();
}

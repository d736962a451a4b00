/* Puts 2 KB, fences, and at a signal file reads the values of 16 consecutive ranks, in an order
 * without a stride. */
#include "rank_support.h"

enum { kValueSize = 2048, kReadCount = 16 };

int main(void) {
  initialize_rank();
  put_value("contact", kValueSize);
  CHECK(banyan_fence(NULL, NULL));
  record_step("fence");
  wait_for_file("start_gets");
  for (uint32_t index = 0; index < kReadCount; ++index) {
    verify_value((job.rank + index * (index + 1) / 2 % kReadCount) % job.rank_count, "contact",
                 kValueSize);
  }
  record_step("complete");
  wait_for_file("finish");
  return banyan_finalize();
}

/* Runs two fences, of which rank 0 enters the second late, and then reads every value of the first.
 */
#include "rank_support.h"

enum { kValueSize = 65536 };

int main(void) {
  initialize_rank();
  put_value("first", kValueSize);
  CHECK(banyan_fence(NULL, NULL));
  record_step("first_fence");
  wait_for_file("start_second_fence");
  put_value("second", kValueSize);
  if (job.rank == 0) wait_for_file("start_late_rank");
  CHECK(banyan_fence(NULL, NULL));
  record_step("second_fence");
  wait_for_file("start_gets");
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank)
    verify_value(rank, "first", kValueSize);
  record_step("complete");
  return banyan_finalize();
}

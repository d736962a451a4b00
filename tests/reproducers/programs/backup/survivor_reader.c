/* After a fence and some deaths, reads only the values of the surviving ranks, and then computes
 * for 12 s. */
#include "rank_support.h"

enum { kValueSize = 65536 };

static int contains_rank(const banyan_rank_set_t* set, banyan_rank_t rank) {
  for (size_t index = 0; index < set->range_count; ++index) {
    if (rank - set->ranges[index].first < set->ranges[index].count) return 1;
  }
  return 0;
}

int main(void) {
  banyan_rank_set_t dead_ranks;
  uint64_t epoch;
  initialize_rank();
  put_value("contact", kValueSize);
  CHECK(banyan_fence(NULL, NULL));
  record_step("fence");
  wait_for_file("start_gets");
  CHECK(banyan_get_dead_ranks(&dead_ranks, &epoch));
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    if (!contains_rank(&dead_ranks, rank)) verify_value(rank, "contact", kValueSize);
  }
  record_step("gets_complete");
  sleep(12);
  record_step("complete");
  return banyan_finalize();
}

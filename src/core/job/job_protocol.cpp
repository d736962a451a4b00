#include "core/job/job_protocol.hpp"

namespace banyan {

void merge_drained_votes(wire::JobDrainedT& total, const wire::JobDrainedT& vote) {
  total.totals = combine_statistics(total.totals, vote.totals, std::plus<>());
  total.maximum =
      combine_statistics(total.maximum, vote.maximum,
                         [](uint64_t left, uint64_t right) { return std::max(left, right); });
}

}  // namespace banyan

#include "core/job/job_protocol.hpp"

namespace banyan {

wire::Statistics subtract_baseline(const wire::Statistics& current,
                                   const wire::Statistics& baseline) {
  const wire::Statistics counters(baseline.bytes_sent(), baseline.bytes_received(),
                                  baseline.connections_opened(), baseline.resent_messages(), 0);
  return combine_statistics(current, counters, std::minus<>());
}

void merge_drained_votes(wire::JobDrainedT& total, const wire::JobDrainedT& vote) {
  total.totals = combine_statistics(total.totals, vote.totals, std::plus<>());
  total.maximum =
      combine_statistics(total.maximum, vote.maximum,
                         [](uint64_t left, uint64_t right) { return std::max(left, right); });
}

}  // namespace banyan

#include "core/job/job_protocol.hpp"

namespace banyan {
namespace {

template <typename Combine>
wire::Statistics combine_statistics(const wire::Statistics& left, const wire::Statistics& right,
                                    Combine combine) {
  return {combine(left.bytes_sent(), right.bytes_sent()),
          combine(left.bytes_received(), right.bytes_received()),
          combine(left.connections_opened(), right.connections_opened()),
          combine(left.resent_messages(), right.resent_messages()),
          combine(left.peak_memory_bytes(), right.peak_memory_bytes())};
}

}  // namespace

void merge_drained_votes(wire::JobDrainedT& total, const wire::JobDrainedT& vote) {
  total.totals = combine_statistics(total.totals, vote.totals, std::plus<>());
  total.maximum =
      combine_statistics(total.maximum, vote.maximum,
                         [](uint64_t left, uint64_t right) { return std::max(left, right); });
}

}  // namespace banyan

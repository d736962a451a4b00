#include "core/job/job_protocol.hpp"

#include <algorithm>

namespace banyan {
namespace {

constexpr size_t kLargestRankCount = 3;

}  // namespace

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
  total.cpu_time_us += vote.cpu_time_us;
  total.peak_memory_bytes += vote.peak_memory_bytes;
  total.has_unsuccessful_node |= vote.has_unsuccessful_node;
  auto& ranks = total.largest_ranks;
  ranks.insert(ranks.end(), vote.largest_ranks.begin(), vote.largest_ranks.end());
  std::ranges::sort(ranks, std::greater<>(), [](const wire::RankMemory& entry) {
    return std::pair(entry.peak_bytes(), entry.rank());
  });
  ranks.resize(std::min(ranks.size(), kLargestRankCount));
}

}  // namespace banyan

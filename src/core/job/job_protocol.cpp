#include "core/job/job_protocol.hpp"

#include <algorithm>

#include "core/base/index_set.hpp"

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

void answer_failure_announcements(ControlTree& tree, JobTable& job_table) {
  tree.announcer.get_dispatcher().add_handler<wire::AcknowledgeFailureT>(
      [&tree, &job_table](const wire::AcknowledgeFailureT& announcement) {
        const Job* job = job_table.find_job(announcement.job_id);
        if (job == nullptr) return;
        tree.reducer.cast_vote(get_job_vote_key(job->id), job->map.get_all_nodes(),
                               make_frame(wire::FailureAcknowledgedT{}));
      });
}

void merge_drained_votes(wire::JobDrainedT& total, const wire::JobDrainedT& vote) {
  total.totals = combine_statistics(total.totals, vote.totals, std::plus<>());
  total.maximum =
      combine_statistics(total.maximum, vote.maximum,
                         [](uint64_t left, uint64_t right) { return std::max(left, right); });
  total.cpu_time_us += vote.cpu_time_us;
  total.peak_memory_bytes += vote.peak_memory_bytes;
  total.has_unsuccessful_node |= vote.has_unsuccessful_node;
  if (!vote.killed_nodes.empty()) {
    total.killed_nodes =
        (IndexSet::from_wire(total.killed_nodes) | IndexSet::from_wire(vote.killed_nodes))
            .to_wire();
  }
  auto& ranks = total.largest_ranks;
  ranks.insert(ranks.end(), vote.largest_ranks.begin(), vote.largest_ranks.end());
  std::ranges::sort(ranks, std::greater<>(), [](const wire::RankMemory& entry) {
    return std::pair(entry.peak_bytes(), entry.rank());
  });
  ranks.resize(std::min(ranks.size(), kLargestRankCount));
}

}  // namespace banyan

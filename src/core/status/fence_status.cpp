// The part of FenceParticipant that answers the StatusCollector and the RankCollector.
#include "core/fence/fence_participant.hpp"
#include "wire/status_generated.h"

namespace banyan {

void FenceParticipant::add_status_handler() {
  tree_.announcer.get_dispatcher().add_handler<wire::NodeStatusQuery>(
      [this](const wire::NodeStatusQuery& query) { report_status(query.query_id()); });
}

void FenceParticipant::set_waiting_ranks(JobId job_id, const IndexSet& ranks) {
  if (JobState* state = find_job_state(job_id)) state->waiting_ranks = ranks;
}

IndexSet FenceParticipant::get_entered_ranks(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end()) return {};
  const JobState& state = entry->second;
  IndexSet ranks = state.waiting_ranks;
  for (const auto& [subject, set] : state.sets) {
    if (!set.round) continue;
    const IndexSet local_ranks = state.job.local_ranks & set.participants;
    ranks |= local_ranks - set.queue.select_absent_ranks(local_ranks);
  }
  return ranks;
}

void FenceParticipant::report_status(uint64_t query_id) {
  wire::NodeStatusT status;
  status.query_id = query_id;
  const auto add_fence = [&](const FenceId& id, const IndexSet& participants,
                             const IndexSet& entered_ranks) {
    auto& fence = status.fences.emplace_back(std::make_unique<wire::EnteredFenceT>());
    fence->id = encode_fence_id(id);
    fence->participants = participants.to_wire();
    fence->entered_ranks = entered_ranks.to_wire();
  };
  for (const auto& [job_id, state] : jobs_) {
    for (const auto& [subject, set] : state.sets) {
      if (!set.round) continue;
      const IndexSet local_ranks = state.job.local_ranks & set.participants;
      add_fence(set.id, set.participants, local_ranks - set.queue.select_absent_ranks(local_ranks));
    }
    if (state.waiting_ranks.empty()) continue;
    const IndexSet all_ranks = state.job.map.get_all_ranks();
    FenceId id{job_id, get_fence_subject(all_ranks, RankInterface::kPmi), state.first_sequence};
    if (const auto set = state.sets.find(id.subject); set != state.sets.end()) id = set->second.id;
    add_fence(id, all_ranks, state.waiting_ranks);
  }
  tree_.reporter.send_report(make_frame(status));
}

}  // namespace banyan

// The part of FenceParticipant that answers the StatusCollector.
#include "core/fence/fence_participant.hpp"
#include "wire/status_generated.h"

namespace banyan {

void FenceParticipant::add_status_handler() {
  tree_.announcer.get_dispatcher().add_handler<wire::NodeStatusQuery>(
      [this](const wire::NodeStatusQuery& query) { report_status(query.query_id()); });
}

void FenceParticipant::report_status(uint64_t query_id) {
  wire::NodeStatusT status;
  status.query_id = query_id;
  for (const auto& [job_id, state] : jobs_) {
    for (const auto& [subject, set] : state.sets) {
      if (!set.round) continue;
      const IndexSet local_ranks = state.job.local_ranks & set.participants;
      auto& fence = status.fences.emplace_back(std::make_unique<wire::EnteredFenceT>());
      fence->id = encode_fence_id(set.id);
      fence->participants = set.participants.to_wire();
      fence->entered_ranks = (local_ranks - set.queue.select_absent_ranks(local_ranks)).to_wire();
    }
  }
  tree_.reporter.send_report(make_frame(status));
}

}  // namespace banyan

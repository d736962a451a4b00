#include "core/coordinator/output_control.hpp"

namespace banyan {

void OutputControl::set_output_paused(bool is_paused) {
  if (std::exchange(is_output_paused_, is_paused) == is_paused) return;
  for (auto& [job_id, run] : runs_.get_runs()) run.has_recent_output = true;
  tree_.reporter.set_output_paused(is_paused);
}

void OutputControl::acknowledge_output(std::span<const wire::OutputPosition> positions) {
  // Every recipient gets all positions of an announcement.
  constexpr size_t kMaxPositionCount = 32;
  while (!positions.empty()) {
    const auto part = positions.first(std::min(positions.size(), kMaxPositionCount));
    positions = positions.subspan(part.size());
    IndexSet nodes;
    for (const wire::OutputPosition& position : part) {
      JobRun* run = runs_.find_run(position.job_id());
      if (run == nullptr || !run->job.map.get_all_nodes().contains(position.node())) continue;
      run->has_recent_output = true;
      nodes.insert(position.node());
    }
    if (nodes.empty()) continue;
    const wire::OutputConsumedT announcement{.positions = {part.begin(), part.end()}};
    tree_.announcer.announce_frame(nodes, make_frame(announcement), Durability::kTransient);
  }
}

void OutputControl::resend_output(JobId job_id) {
  JobRun* run = runs_.find_run(job_id);
  if (run == nullptr || run->job.spec.output_window_bytes == 0) return;
  run->has_recent_output = true;
  tree_.announcer.announce_frame(run->job.map.get_all_nodes(),
                                 make_frame(wire::ResendOutputT{.job_id = job_id}),
                                 Durability::kTransient);
  for (const JobRun* child : runs_.list_children(*run)) {
    if (is_spawned(child->job.spec)) resend_output(child->job.id);
  }
}

void OutputControl::discard_output(JobId job_id, bool is_blocked) {
  JobRun* run = runs_.find_run(job_id);
  if (run == nullptr || std::exchange(run->is_output_discarded, true)) return;
  announce_to_run(tree_, *run, make_frame(wire::DiscardOutputT{.job_id = job_id}));
  if (is_blocked) {
    launcher_.add_warning(
        *run, "the job was ended while its output was blocked; discarding the rest", {});
    launcher_.send_warnings(*run);
  }
  for (const JobRun* child : runs_.list_children(*run)) {
    if (is_spawned(child->job.spec)) discard_output(child->job.id, is_blocked);
  }
}

}  // namespace banyan

#include "core/status/status_collector.hpp"

namespace banyan {
namespace {

constexpr std::chrono::milliseconds kSuspectPollInterval{100};
// Long enough for the control tree to bypass a frozen node, so that its subtree can answer.
constexpr std::chrono::milliseconds kAnswerTimeout{2500};

}  // namespace

std::unique_ptr<wire::JobStatusT> make_job_status(const wire::JobSpecT& spec,
                                                  std::string_view phase) {
  auto status = std::make_unique<wire::JobStatusT>();
  status->job_id = spec.job_id;
  status->member_index = spec.member_index;
  status->phase = phase;
  status->rank_count = JobMap::from_blocks(spec.map).value_or(JobMap{}).get_rank_count();
  if (!spec.programs.empty() && !spec.programs.front()->arguments.empty()) {
    status->program = spec.programs.front()->arguments.front();
  }
  return status;
}

StatusCollector::StatusCollector(ControlTree& tree, const JobTable& job_table,
                                 const JobCoordinator& jobs)
    : tree_(tree), job_table_(job_table), jobs_(jobs), timer_(tree.mesh.get_scheduler()) {
  tree.reporter.get_dispatcher().add_handler<wire::NodeStatusT>(
      [this](NodeIndex origin, const wire::NodeStatusT& answer) { handle_answer(origin, answer); });
}

void StatusCollector::collect_status(Completion completion) {
  next_completions_.push_back(std::move(completion));
  if (completions_.empty()) start_query();
}

void StatusCollector::start_query() {
  completions_ = std::exchange(next_completions_, {});
  const View& view = tree_.mesh.get_view();
  // An answer to an earlier root must not match.
  query_id_ = std::max(query_id_, get_first_epoch(view.get_term())) + 1;
  pending_nodes_ = tree_.mesh.get_all_nodes() - view.dead_nodes;
  // `banyan start` takes the answers as proof that the tree's description is committed.
  tree_.announcer.hold_until_commit(tree_.mesh.get_all_nodes());
  tree_.announcer.announce_frame(tree_.mesh.get_all_nodes(),
                                 make_frame(wire::NodeStatusQueryT{.query_id = query_id_}),
                                 Durability::kTransient);
  poll_suspects({});
}

void StatusCollector::handle_answer(NodeIndex origin, const wire::NodeStatusT& answer) {
  if (completions_.empty() || answer.query_id != query_id_) return;
  for (const auto& entered : answer.fences) {
    OpenFence& fence = fences_[decode_fence_id(entered->id)];
    fence.participants = IndexSet::from_wire(entered->participants);
    fence.entered_ranks |= IndexSet::from_wire(entered->entered_ranks);
  }
  pending_nodes_.erase(origin);
  if (pending_nodes_.empty()) finish_query();
}

void StatusCollector::poll_suspects(Duration elapsed) {
  timer_.start(kSuspectPollInterval, [this, elapsed = elapsed + kSuspectPollInterval] {
    const IndexSet silent_nodes = jobs_.get_silent_nodes() | tree_.mesh.get_view().dead_nodes;
    const bool may_be_replaced = tree_.mesh.get_node_table().is_resident() &&
                                 !tree_.mesh.is_quorum(tree_.mesh.get_all_nodes() - pending_nodes_);
    if (!may_be_replaced && (elapsed >= kAnswerTimeout || silent_nodes.contains(pending_nodes_))) {
      finish_query();
    } else {
      poll_suspects(elapsed);
    }
  });
}

void StatusCollector::finish_query() {
  timer_.cancel();
  const wire::TreeStatusT status = make_status();
  fences_.clear();
  for (const Completion& completion : completions_) completion(status);
  completions_.clear();
  if (!next_completions_.empty()) start_query();
}

wire::TreeStatusT StatusCollector::make_status() const {
  const IndexSet& dead_nodes = tree_.mesh.get_view().dead_nodes;
  wire::TreeStatusT status;
  status.dead_nodes = dead_nodes.to_wire();
  status.suspect_nodes = ((pending_nodes_ | jobs_.get_silent_nodes()) - dead_nodes).to_wire();
  for (const auto& [job_id, job] : job_table_.get_jobs()) {
    auto& entry = status.jobs.emplace_back(make_job_status(job.spec, jobs_.get_phase_name(job_id)));
    entry->run_id = job_id;
    if (is_spawned(job.spec)) {
      entry->parent_job_id = job.spec.child->parent_run_id;
      entry->child_index = job.spec.child->index;
    }
    entry->nodes = job.map.get_all_nodes().to_wire();
    entry->dead_ranks = job.get_failed_ranks().to_wire();
    for (const auto& [fence_id, fence] : fences_) {
      if (fence_id.job_id != job_id) continue;
      auto& fence_status = entry->fences.emplace_back(std::make_unique<wire::FenceStatusT>());
      fence_status->participants = fence.participants.to_wire();
      fence_status->missing_ranks = (fence.participants - fence.entered_ranks).to_wire();
    }
  }
  return status;
}

}  // namespace banyan

#include "core/queue/node_selector.hpp"

#include <fmt/format.h>

#include "core/job/slot_allocation.hpp"

namespace banyan {

IndexSet NodeSelector::get_excluded_nodes(const QueuedJob& job) const {
  const auto& reservation = job.reservation ? job.reservation : job.parent_reservation;
  IndexSet unreserved_nodes =
      reservation ? context_.root->control_tree.mesh.get_all_nodes() - reservation->nodes
                  : IndexSet();
  const std::vector<std::string>& hosts = context_.get_options(job).excluded_hosts;
  if (hosts.empty()) return unreserved_nodes;
  if (!host_index_) host_index_.emplace(context_.ports.get_host_names());
  const auto [entry, is_new] = excluded_nodes_.try_emplace(job.entry.submission_id);
  if (is_new) entry->second = host_index_->find_nodes(hosts);
  return entry->second | unreserved_nodes;
}

void NodeSelector::avoid_nodes(const QueuedJob& job, const IndexSet& cause_nodes) {
  if (cause_nodes.empty()) return;
  node_outcomes_[job.entry.submission_id].cause_nodes |= cause_nodes;
}

// A node on which every member fails at once is always free, and would take most of them. Failures
// on many nodes are the program's. An attempt that can be retried avoids none, because its failure
// is the evidence for a drain.
IndexSet NodeSelector::get_avoided_nodes(const QueuedJob& job) const {
  if (job.entry.retry_count < job.entry.spec->max_retry_count) return {};
  const auto entry = node_outcomes_.find(job.entry.submission_id);
  if (entry == node_outcomes_.end()) return {};
  const IndexSet live_nodes = context_.pool->get_live_nodes();
  IndexSet nodes = (entry->second.cause_nodes - entry->second.successful_nodes) & live_nodes;
  return nodes.size() <= live_nodes.size() / kNodesPerBadNode ? nodes : IndexSet();
}

// A retry avoids the nodes of earlier attempts, or at least those that made them fail. Excluding
// the nodes of get_avoided_nodes takes precedence over excluding all attempted nodes.
std::optional<IndexSet> NodeSelector::select_usable_nodes(const QueuedJob& job) const {
  if (job.shape.get_rank_count() == 0) return std::nullopt;
  const IndexSet live_nodes = context_.get_pool(job).get_live_nodes() - get_excluded_nodes(job);
  const IndexSet open_nodes = live_nodes - context_.get_pool(job).get_drained_nodes();
  const IndexSet avoided_nodes = get_avoided_nodes(job);
  const IndexSet unattempted_nodes = open_nodes - IndexSet::from_wire(job.entry.attempted_nodes);
  const IndexSet non_cause_nodes = open_nodes - IndexSet::from_wire(job.entry.cause_nodes);
  std::vector<IndexSet> choices;
  if (!avoided_nodes.empty()) {
    choices = {unattempted_nodes - avoided_nodes, non_cause_nodes - avoided_nodes};
  }
  choices.insert(choices.end(), {unattempted_nodes, non_cause_nodes, open_nodes});
  // Nobody could resume a node of a cold launch.
  if (context_.is_cold) choices.push_back(live_nodes);
  for (IndexSet& nodes : choices) {
    if (context_.get_pool(job).can_hold(job.shape, job.get_resource_class(),
                                        context_.get_options(job).reshape_run_size, nodes)) {
      return std::move(nodes);
    }
  }
  return std::nullopt;
}

// Returns false if the submitter has fixed the job's shape, or `nodes` have too few slots.
bool NodeSelector::reshape_job(QueuedJob& job, const IndexSet& nodes) {
  const wire::SubmitOptionsT& options = context_.get_options(job);
  auto blocks = reshape_map(job.shape,
                            context_.get_pool(job).get_slot_counts(nodes, job.get_resource_class()),
                            options.reshape_run_size, options.keeps_node_count);
  if (!blocks) return false;
  job.entry.spec->map = std::move(*blocks);
  job.shape = JobMap::from_blocks(job.entry.spec->map).value_or(JobMap{});
  // A new root derives the shape again.
  job.needs_drained_node = false;
  return true;
}

// Steps that run side by side may wait for each other, so one that the free slots can hold in
// another shape takes that.
std::optional<std::vector<wire::MapBlock>> NodeSelector::place_step(const QueuedJob& job,
                                                                    const IndexSet& nodes) {
  NodePool& pool = context_.get_pool(job);
  const wire::SubmitOptionsT& options = context_.get_options(job);
  auto blocks = pool.choose_nodes(job.shape, job.get_resource_class(), options.reshape_run_size,
                                  nodes, /*prefers_own_nodes=*/true,
                                  [this] { return context_.root->jobs.get_silent_nodes(); });
  if (blocks) return blocks;
  return reshape_map(job.shape, pool.get_free_slot_counts(nodes, job.get_resource_class()),
                     options.reshape_run_size, options.keeps_node_count);
}

void NodeSelector::record_node_outcome(const QueuedJob& job, const wire::JobFinishedT& result) {
  const IndexSet nodes = IndexSet::from_wire(result.nodes);
  const IndexSet cause_nodes = IndexSet::from_wire(result.cause_nodes);
  if (result.exit_status != 0) {
    avoid_nodes(job, cause_nodes);
    context_.pool->record_failure(job.entry.job_id, cause_nodes);
    return;
  }
  node_outcomes_[job.entry.submission_id].successful_nodes |= nodes;
  const IndexSet drained_nodes = context_.pool->record_success(
      job.entry.job_id, nodes, IndexSet::from_wire(job.entry.cause_nodes));
  if (drained_nodes.empty()) return;
  notifier_.send_warning(job,
                         fmt::format("drained {}: jobs keep failing there that succeed elsewhere",
                                     context_.root->jobs.describe_nodes(drained_nodes)));
}

void NodeSelector::clear_caches() {
  host_index_.reset();
  excluded_nodes_.clear();
}

void NodeSelector::forget_submission(SubmissionId submission_id) {
  node_outcomes_.erase(submission_id);
  excluded_nodes_.erase(submission_id);
}

}  // namespace banyan

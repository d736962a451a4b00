#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class DeathChecker final : public Observer {
 public:
  explicit DeathChecker(Context& context) : context_(context), truth_(context.truth) {}

  void on_view_installed(NodeIndex node, const View& view) override {
    const auto [entry, is_new] = views_.try_emplace(view.epoch, view);
    if (entry->second != view) {
      report_violation("P4: {} has a different view {}", describe_node(node), view.epoch);
    }
    if (!is_new) return;
    declared_nodes_ |= view.dead_nodes;
    if (truth_.must_job_continue() && !truth_.faulty_nodes.contains(view.dead_nodes)) {
      report_violation("P4: healthy nodes {} were declared dead",
                       (view.dead_nodes - truth_.faulty_nodes).to_string());
    }
  }

  void on_canary_received(NodeIndex sender, const View& receiver_view) override {
    if (!receiver_view.dead_nodes.contains(sender)) return;
    report_violation("P4: a frame of node {} was accepted after its death", sender);
  }

  void on_fence_returned(Rank rank, Status status, const IndexSet& /*lost_ranks*/) override {
    if (status == Status::kOk && declared_nodes_.contains(context_.scenario.get_node(rank))) {
      report_violation("P4: rank {} passed a fence after its node was declared dead", rank);
    }
  }

  void on_deaths_reported(NodeIndex node, const Job& job) override {
    if (!truth_.finished_ranks.contains(job.finished_lost_ranks)) {
      report_violation("P4: node {} hides the death of ranks {}, which did not finish", node,
                       (job.finished_lost_ranks - truth_.finished_ranks).to_string());
    }
    check_dead_ranks_order(node, job.dead_ranks);
    // Ranks see failed_ranks. It may omit a lost rank only if that rank really finished.
    const IndexSet failed_ranks = job.get_failed_ranks();
    const IndexSet known_ranks = failed_ranks | (job.dead_ranks & truth_.finished_ranks);
    const IndexSet previous_ranks = std::exchange(known_dead_ranks_[node], known_ranks);
    const IndexSet previous_failed_ranks = std::exchange(failed_ranks_[node], failed_ranks);
    const auto entry = dead_sets_.try_emplace(job.dead_ranks_epoch, failed_ranks).first;
    if (entry->second != failed_ranks || !failed_ranks.contains(previous_failed_ranks) ||
        !known_ranks.contains(previous_ranks)) {
      report_violation("P4: node {} has the inconsistent dead set {{{}}} in epoch {}", node,
                       failed_ranks.to_string(), job.dead_ranks_epoch);
    }
    if (!truth_.must_survive(node)) return;
    if (!truth_.faulty_ranks.contains(job.dead_ranks)) {
      report_violation("P4: healthy ranks {} were declared dead",
                       (job.dead_ranks - truth_.faulty_ranks).to_string());
    }
    for (const Failure& failure : truth_.failures) {
      if (!failure.is_death || previous_ranks.contains(failure.ranks)) continue;
      check_deadline(node, failure);
      Duration& maximum = context_.result.max_detection_time;
      maximum = std::max(maximum, context_.get_time() - failure.time);
    }
  }

  void on_tick() override {
    for (const Failure& failure : truth_.failures) {
      if (!failure.is_death ||
          context_.get_time() < failure.time + context_.scenario.detection_timeout) {
        continue;
      }
      for (NodeIndex node = 0; node < context_.scenario.node_count; ++node) {
        if (!known_dead_ranks_[node].contains(failure.ranks)) check_deadline(node, failure);
      }
    }
  }

 private:
  // Fences and messages use dead_ranks, which a finished rank enters without a new epoch. All nodes
  // must pass through the same growing sequence of sets.
  void check_dead_ranks_order(NodeIndex node, const IndexSet& dead_ranks) {
    const auto is_ordered = [&](const auto& entry) {
      return entry.second.contains(dead_ranks) || dead_ranks.contains(entry.second);
    };
    if (std::exchange(dead_rank_counts_[node], dead_ranks.size()) > dead_ranks.size() ||
        !std::ranges::all_of(dead_ranks_by_size_, is_ordered)) {
      report_violation("P4: node {} has the inconsistent dead_ranks {{{}}}", node,
                       dead_ranks.to_string());
    }
    dead_ranks_by_size_.try_emplace(dead_ranks.size(), dead_ranks);
  }

  void check_deadline(NodeIndex node, const Failure& failure) const {
    if (truth_.running_ranks.intersects(context_.scenario.get_ranks(node)) &&
        context_.is_overdue(node, failure.time, context_.scenario.detection_timeout)) {
      report_violation("P4: node {} did not know of the death of ranks {} for {:.3f} s", node,
                       failure.ranks.to_string(), to_seconds(context_.get_time() - failure.time));
    }
  }

  std::map<uint64_t, View> views_;          // by epoch
  std::map<uint64_t, IndexSet> dead_sets_;  // by epoch
  std::unordered_map<NodeIndex, IndexSet> known_dead_ranks_;
  std::unordered_map<NodeIndex, IndexSet> failed_ranks_;
  std::map<size_t, IndexSet> dead_ranks_by_size_;
  std::unordered_map<NodeIndex, size_t> dead_rank_counts_;
  IndexSet declared_nodes_;
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_death_checker(Context& context) {
  return std::make_unique<DeathChecker>(context);
}

}  // namespace banyan::simulation

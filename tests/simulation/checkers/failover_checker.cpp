#include <deque>

#include "core/heartbeat/timing.hpp"
#include "core/job/result_message.hpp"
#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class FailoverChecker final : public Observer {
 public:
  explicit FailoverChecker(Context& context) : context_(context), truth_(context.truth) {}

  // Two sides that both carry on would declare each other dead, so their dead sets would not nest.
  void on_view_installed(NodeIndex /*node*/, const View& view) override {
    const auto [entry, is_new] = dead_sets_.try_emplace(view.epoch, view.dead_nodes);
    if (!is_new) return;
    verdicts_.emplace_back(context_.get_time(), view.dead_nodes);
    const auto next = std::next(entry);
    if ((entry != dead_sets_.begin() && !view.dead_nodes.contains(std::prev(entry)->second)) ||
        (next != dead_sets_.end() && !next->second.contains(view.dead_nodes))) {
      report_violation("P4: the dead nodes {{{}}} of view {:x} are out of order",
                       view.dead_nodes.to_string(), view.epoch);
    }
    if (truth_.has_only_pauses && truth_.must_job_continue() &&
        context_.result.failover_count >
            std::ranges::count_if(truth_.outages, &Outage::includes_root)) {
      report_violation("P5: the root was replaced more often than it paused");
    }
  }

  void on_process_started(NodeIndex node) override {
    if (node != kRootNode || !context_.scenario.has_root_outage || truth_.job_end_time) return;
    if (++root_count_ > kMaxRootCount) {
      report_violation("P5: outages of 3 s started over {} root processes", kMaxRootCount);
    }
  }

  void on_deaths_reported(NodeIndex node, const Job& job) override {
    first_dead_ranks_.try_emplace(node, job.dead_ranks);
    finished_ranks_ |= job.finished_lost_ranks & truth_.finished_ranks;
  }

  void on_job_finished(const wire::JobFinishedT& result) override {
    if (!truth_.has_job_started) return;
    for (const auto& [node, ranks] : first_dead_ranks_) {
      if (!truth_.must_survive(node)) continue;
      const bool has_cause = context_.scenario.tolerates_deaths
                                 ? !describe_attempt(result).empty()
                                 : result.exit_status != 0 && is_first_cause(result.reason, ranks);
      if (!has_cause || !IndexSet::from_wire(result.dead_ranks).contains(ranks - finished_ranks_)) {
        report_violation("P4: ranks {} died first, but the job's result is {} {}",
                         ranks.to_string(), result.exit_status, result.reason);
      }
    }
  }

  void on_tick() override {
    if (!context_.scenario.is_resident) return;
    check_dead_nodes_have_ended();
    IndexSet overdue_ranks;
    for (const Failure& failure : truth_.failures) {
      const bool is_overdue = context_.get_time() > failure.time + 10s;
      if (is_overdue) overdue_ranks |= failure.ranks & truth_.running_ranks;
      if (!is_overdue && failure.is_cut_off_with_root) {
        overdue_ranks = overdue_ranks - failure.ranks;
      }
    }
    if (overdue_ranks.empty()) return;
    report_violation("P4: ranks {} still run 10 s after they were cut off",
                     overdue_ranks.to_string());
  }

 private:
  static constexpr uint32_t kMaxRootCount = 32;

  void check_dead_nodes_have_ended() {
    for (; !verdicts_.empty() && context_.get_time() > verdicts_.front().first + 4s;
         verdicts_.pop_front()) {
      for (const NodeIndex node : verdicts_.front().second.to_vector()) {
        if (!truth_.running_ranks.intersects(context_.scenario.get_ranks(node))) continue;
        report_violation("P4: the ranks of node {} still run 4 s after its verdict", node);
      }
    }
  }

  // A node that crashes before it has acknowledged the deaths may have provoked them. If an outage
  // or the root's loss holds up that vote, the node's next heartbeat answer stands in for it.
  bool is_first_cause(const std::string& reason, const IndexSet& first_dead_ranks) const {
    const Rank rank = parse_first_rank(reason);
    if (first_dead_ranks.contains(rank)) return true;
    const Duration acknowledgement_delay =
        truth_.outages.empty() ? membership::kMaxExchangeDelay : membership::kHeartbeatInterval;
    const Duration tolerance = reason.starts_with("lost ") ? acknowledgement_delay : Duration();
    return truth_.find_failure_time(IndexSet::from_indexes({rank})) - tolerance <=
           truth_.find_failure_time(first_dead_ranks);
  }

  // Both "rank R on ..." and "lost ... with ranks R-..." name it after the word "rank".
  static Rank parse_first_rank(const std::string& reason) {
    return std::stoul(reason.substr(reason.find(' ', reason.find("rank"))));
  }

  std::map<uint64_t, IndexSet> dead_sets_;               // by epoch
  std::deque<std::pair<TimePoint, IndexSet>> verdicts_;  // the dead nodes of unchecked views
  std::map<NodeIndex, IndexSet> first_dead_ranks_;
  IndexSet finished_ranks_;  // before their node was lost
  uint32_t root_count_ = 0;
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_failover_checker(Context& context) {
  return std::make_unique<FailoverChecker>(context);
}

}  // namespace banyan::simulation

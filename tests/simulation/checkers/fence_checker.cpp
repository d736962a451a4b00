#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class FenceChecker final : public Observer {
 public:
  explicit FenceChecker(Context& context) : context_(context), truth_(context.truth) {}

  void on_fence_entered(Rank rank, const FenceName& name) override {
    const auto fence = fences_.try_emplace(name).first;
    fence->second.entered_ranks.insert(rank);
    fence->second.last_entry_time = context_.get_time();
    calls_[rank] = {fence, context_.get_time()};
  }

  void on_fence_returned(Rank rank, Status status, const IndexSet& lost_ranks) override {
    auto& [name, fence] = *calls_.extract(rank).mapped().fence;
    const std::pair outcome(status, lost_ranks);
    if (!fence.outcome) {
      fence.outcome = outcome;
      status == Status::kOk ? check_success(name, fence) : check_failure(name, status, lost_ranks);
    }
    if (fence.outcome != outcome) {
      report_violation("P2: {} lost ranks {{{}}} on rank {}, but {{{}}} on another",
                       describe_fence(name), lost_ranks.to_string(), rank,
                       fence.outcome->second.to_string());
    }
  }

  void on_value_read(Rank rank, Rank owner, bool is_expected_value) override {
    if (is_expected_value) return;
    report_violation("P2: after a fence, rank {} lacks a value that rank {} put", rank, owner);
  }

  void on_tick() override {
    for (const auto& [rank, call] : calls_) {
      const NodeIndex node = context_.scenario.get_node(rank);
      const Duration timeout = context_.scenario.fence_timeout;
      if (!truth_.running_ranks.contains(rank) ||
          !context_.is_overdue(node, call.entry_time, timeout)) {
        continue;
      }
      const auto& [name, fence] = *call.fence;
      if (context_.is_overdue(
              node, truth_.find_failure_time(name.participants, fence.entered_ranks), timeout)) {
        report_violation("P2: rank {} is still in {} {:g} s after a participant failed", rank,
                         describe_fence(name), to_seconds(timeout));
      }
    }
  }

 private:
  struct Fence {
    IndexSet entered_ranks;
    TimePoint last_entry_time;
    std::optional<std::pair<Status, IndexSet>> outcome;
  };
  struct Call {
    std::map<FenceName, Fence>::iterator fence;
    TimePoint entry_time;
  };

  static std::string describe_fence(const FenceName& name) {
    return fmt::format("fence {} over {}", name.sequence, name.participants.to_string());
  }

  // The side of a partition that has the root runs until its leases end, as in a cold launch. It
  // cannot commit, so a fence succeeds there only on one node, or on all nodes of its job.
  bool may_succeed_in_minority(const FenceName& name, const Failure& failure) const {
    if (!failure.is_cut_off_with_root || !failure.ranks.contains(name.participants)) return false;
    IndexSet nodes;
    for (const Rank rank : name.participants.to_vector()) {
      nodes.insert(context_.scenario.get_node(rank));
    }
    return nodes.size() == 1 || nodes.size() == context_.scenario.get_job_nodes().size();
  }

  void check_success(const FenceName& name, const Fence& fence) const {
    if (fence.entered_ranks != name.participants) {
      report_violation("P2: {} succeeded after {} entries", describe_fence(name),
                       fence.entered_ranks.size());
    }
    for (const Failure& failure : truth_.failures) {
      if (failure.time >= fence.last_entry_time || (failure.ranks & name.participants).empty() ||
          (!failure.is_death && fence.entered_ranks.contains(failure.ranks)) ||
          may_succeed_in_minority(name, failure)) {
        continue;
      }
      report_violation("P2: {} succeeded, but a participant failed before the last entry",
                       describe_fence(name));
    }
  }

  void check_failure(const FenceName& name, Status status, const IndexSet& lost_ranks) const {
    if (status != Status::kRanksLost || lost_ranks.empty() ||
        !name.participants.contains(lost_ranks) ||
        (truth_.must_job_continue() && !truth_.faulty_ranks.contains(lost_ranks))) {
      report_violation(
          "P2: {} failed with status {} and lost ranks {{{}}}; the faulty ranks are {{{}}}",
          describe_fence(name), static_cast<int>(status), lost_ranks.to_string(),
          truth_.faulty_ranks.to_string());
    }
  }

  std::map<FenceName, Fence> fences_;
  std::map<Rank, Call> calls_;  // that have not returned
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_fence_checker(Context& context) {
  return std::make_unique<FenceChecker>(context);
}

}  // namespace banyan::simulation

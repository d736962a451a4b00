#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class LaunchChecker final : public Observer {
 public:
  explicit LaunchChecker(Context& context) : context_(context), truth_(context.truth) {}

  void on_process_started(NodeIndex /*node*/) override { ++process_count_; }
  void on_process_ended(NodeIndex /*node*/, const wire::Statistics& /*statistics*/) override {
    --process_count_;
  }

  void on_rank_started(Rank rank, NodeIndex node, const Job& job) override {
    if (started_ranks_.contains(rank)) report_violation("P1: rank {} started twice", rank);
    if (started_ranks_.empty()) map_hash_ = job.map.get_hash();
    if (job.map.get_hash() != map_hash_ || node != context_.scenario.get_node(rank)) {
      report_violation("P1: rank {} on node {} has a different job map", rank, node);
    }
    started_ranks_.insert(rank);
  }

  void on_job_started() override {
    const IndexSet missing_ranks = get_all_ranks() - started_ranks_;
    if (missing_ranks.empty()) return;
    report_violation("P1: the launch succeeded without ranks {}", missing_ranks.to_string());
  }

  void on_rank_completed(Rank rank) override { completed_ranks_.insert(rank); }

  void on_job_finished(const wire::JobFinishedT& result) override {
    constexpr size_t kMaxReasonSize = 1000;
    if (result.reason.size() > kMaxReasonSize) {
      report_violation("P1: the job's result has a reason of {} bytes", result.reason.size());
    }
    IndexSet incomplete_ranks = get_all_ranks() - completed_ranks_;
    for (const Failure& failure : truth_.failures) {
      if (!failure.is_death) incomplete_ranks = incomplete_ranks - failure.ranks;
    }
    const bool tolerates_deaths = context_.scenario.tolerates_deaths;
    const IndexSet tolerated_ranks =
        tolerates_deaths ? IndexSet::from_wire(result.dead_ranks) : IndexSet();
    if (result.exit_status == 0 && (!tolerated_ranks.contains(incomplete_ranks) ||
                                    tolerated_ranks.contains(get_all_ranks()))) {
      report_violation("P1: exit status 0, but ranks {} did not exit normally",
                       incomplete_ranks.to_string());
    }
    if (!truth_.must_job_continue()) return;
    if (tolerates_deaths && truth_.has_job_started && result.exit_status != 0 &&
        !truth_.faulty_ranks.contains(get_all_ranks())) {
      report_violation("P1: ranks have survived, but the job has failed: {}", result.reason);
    }
    if (!truth_.faulty_ranks.contains(incomplete_ranks) ||
        (result.exit_status != 0 && truth_.faulty_ranks.empty())) {
      report_violation("P1: no fault explains the job's result: {}", result.reason);
    }
  }

  void on_tick() override {
    if (process_count_ == 0) return;
    if (const auto timeout = context_.scenario.result_timeout;
        timeout && !truth_.job_end_time && !truth_.failures.empty() &&
        context_.get_time() > truth_.failures.front().time + *timeout) {
      report_violation("P1: the job has no result {} s after its failure", to_seconds(*timeout));
    }
    if (const auto end_time = context_.find_end_time();
        end_time && context_.get_time() > *end_time + 30s) {
      report_violation("P1: {} processes and ranks {{{}}} remain 30 s after the job's end",
                       process_count_, truth_.running_ranks.to_string());
    }
    if (context_.get_time() >
        context_.start_time + context_.scenario.workload.late_rank_delay + 120s) {
      report_violation("P1: the job hangs with ranks {{{}}}", truth_.running_ranks.to_string());
    }
  }

 private:
  IndexSet get_all_ranks() const { return IndexSet({0, context_.scenario.get_rank_count()}); }

  uint32_t process_count_ = 0;
  uint64_t map_hash_ = 0;
  IndexSet started_ranks_;
  IndexSet completed_ranks_;
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_launch_checker(Context& context) {
  return std::make_unique<LaunchChecker>(context);
}

}  // namespace banyan::simulation

#pragma once

#include "core/node.hpp"
#include "simulation/admission/child_checker.hpp"

namespace banyan::simulation::admission {

// The ranks of one node, which write output and spawn children as a ChildChecker decides.
class SpawningRanks final : public RankHost {
 public:
  SpawningRanks(ChildChecker& checker, test::SimulatedProcess& process, Node& node);

 private:
  struct LocalRank {
    explicit LocalRank(Scheduler& scheduler) : timer(scheduler) {}

    ChildChecker::RankScript script;
    uint32_t output_count = 0;
    bool is_spawning = false;
    Timer timer;
  };
  struct Run {
    Run(const Job& job, Scheduler& scheduler) : job(job), timer(scheduler) {}

    const Job& job;
    std::map<Rank, LocalRank> ranks;  // the running ones
    int fatal_signal_number = 0;
    bool is_paused = false;
    Timer timer;
  };

  void prepare_job(const Job& job, Completion completion) override;
  void start_ranks(const Job& job, Completion completion) override;
  void signal_ranks(JobId run_id, int signal_number) override;
  void poll_ranks(JobId /*run_id*/, const IndexSet& /*ranks*/) override {}
  void set_output_paused(bool /*is_paused*/) override {}
  void set_job_output_paused(JobId run_id, bool is_paused) override {
    runs_.at(run_id).is_paused = is_paused;
  }
  void remove_job(JobId run_id) override { runs_.erase(run_id); }

  void step_rank(Run& run, Rank rank);
  // Returns the exit once the rank has finished its script.
  std::optional<RankExit> advance_script(Run& run, Rank rank);

  ChildChecker& checker_;
  test::SimulatedProcess& process_;
  Node& node_;
  std::map<JobId, Run> runs_;
};

}  // namespace banyan::simulation::admission

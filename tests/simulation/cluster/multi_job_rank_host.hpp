#pragma once

#include "simulation/cluster/rank_host.hpp"

namespace banyan::simulation {

// Passes each call to the SimulatedRankHost of its job.
class MultiJobRankHost final : public RankHost {
 public:
  MultiJobRankHost(Context& context, Node& node,
                   const SimulatedRankHost::LeaseGuard& run_with_fresh_lease) {
    for (Context& job : context.jobs) {
      hosts_.try_emplace(job.scenario.job.id, job, job.workload, node, run_with_fresh_lease);
    }
  }

  void end_rank(JobId job_id, Rank rank, RankExit exit) { hosts_.at(job_id).end_rank(rank, exit); }

 private:
  RankHost& get_host(JobId job_id) { return hosts_.at(job_id); }

  void prepare_job(const Job& job, Completion completion) override {
    get_host(job.id).prepare_job(job, std::move(completion));
  }
  void start_ranks(const Job& job, Completion completion) override {
    get_host(job.id).start_ranks(job, std::move(completion));
  }
  void signal_ranks(JobId job_id, int signal_number) override {
    get_host(job_id).signal_ranks(job_id, signal_number);
  }
  void poll_ranks(JobId job_id, const IndexSet& ranks) override {
    get_host(job_id).poll_ranks(job_id, ranks);
  }
  void set_output_paused(bool /*is_paused*/) override {}
  void remove_job(JobId job_id) override { get_host(job_id).remove_job(job_id); }

  std::map<JobId, SimulatedRankHost> hosts_;
};

}  // namespace banyan::simulation

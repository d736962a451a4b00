#pragma once

#include "simulation/workload/simulated_rank.hpp"

namespace banyan::simulation {

// The rank processes of one job on one node, and their sessions.
class SimulatedRankHost final : public RankHost, private RankSession, private JobObserver {
 public:
  using LeaseGuard = std::function<void(const std::function<void()>&)>;

  SimulatedRankHost(Context& context, const Workload& workload, Node& node,
                    LeaseGuard run_with_fresh_lease);

  void end_rank(Rank rank, RankExit exit) override;

 private:
  void prepare_job(const Job& job, Completion completion) override;
  void start_ranks(const Job& job, Completion completion) override;
  void signal_ranks(JobId job_id, int signal_number) override;
  void poll_ranks(JobId job_id, const IndexSet& /*ranks*/) override { report_exits(job_id); }
  void set_output_paused(bool /*is_paused*/) override {}
  void remove_job(JobId job_id) override;
  void on_ranks_died(const Job& job, const IndexSet& newly_dead_ranks) override;
  void send_request(Rank rank, std::function<void()> request) override;
  void send_reply(std::function<void()> reply) override;
  void handle_requests(Rank rank);
  void report_exits(JobId job_id);

  Context& context_;
  const Workload& workload_;
  Node& node_;
  Scheduler& scheduler_;
  LeaseGuard run_with_fresh_lease_;
  const Job* job_ = nullptr;
  Timer launch_timer_{scheduler_};
  std::map<Rank, SimulatedRank> ranks_;
  std::multimap<Rank, std::function<void()>> requests_;
  std::map<Rank, RankExit> unreported_exits_;
  size_t reported_exit_count_ = 0;
};

}  // namespace banyan::simulation

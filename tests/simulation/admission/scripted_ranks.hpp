#pragma once

#include "core/node.hpp"
#include "simulation/admission/checker.hpp"

namespace banyan::simulation::admission {

Bytes make_chunk(uint32_t index, size_t size);
uint32_t get_chunk_index(const Bytes& chunk);

// The ranks of one node, which follow their jobs' scripts.
class ScriptedRanks final : public RankHost {
 public:
  ScriptedRanks(Checker& checker, test::SimulatedProcess& process, Node& node);

 private:
  struct Run {
    explicit Run(Scheduler& scheduler) : timer(scheduler) {}

    std::map<Rank, uint32_t> output_counts;  // of the running ranks
    uint32_t input_count = 0;
    bool has_input_ended = false;
    uint32_t signal_count = 0;
    int fatal_signal_number = 0;
    bool is_paused = false;
    Timer timer;
  };

  void prepare_job(const Job& job, Completion completion) override;
  void start_ranks(const Job& job, Completion completion) override;
  void signal_ranks(JobId run_id, int signal_number) override;
  void poll_ranks(JobId /*run_id*/, const IndexSet& /*ranks*/) override {}
  void set_output_paused(bool is_paused) override { is_paused_ = is_paused; }
  void set_job_output_paused(JobId run_id, bool is_paused) override;
  void remove_job(JobId run_id) override { runs_.erase(run_id); }

  void read_input(JobId run_id, const Bytes& data);
  void step_ranks(JobId run_id);
  std::optional<RankExit> step_rank(JobId run_id, Run& run, Rank rank);

  Checker& checker_;
  test::SimulatedProcess& process_;
  Node& node_;
  std::map<JobId, Run> runs_;
  bool is_paused_ = false;
};

}  // namespace banyan::simulation::admission

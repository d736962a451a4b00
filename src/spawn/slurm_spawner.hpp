// Starts daemons inside a Slurm allocation. One srun runs `banyan slurm-task` on every host, since
// a step per daemon would cost slurmctld a request each. So all daemons call back the root.
//
// srun forwards stdin, and so the ticket, only once every host has started its task. One hung host
// therefore blocks a whole step. Tasks first announce themselves
// on stderr, and a stalled step is replaced by one for those hosts and one for the silent ones.
//
// Slurm removes a node that is down from an allocation with --no-kill, and refuses a step that
// names it. After a refusal, scontrol lists the job's nodes and the step is repeated with those.
#pragma once

#include <list>
#include <map>
#include <set>

#include "core/launch/launch_ports.hpp"
#include "spawn/starter.hpp"

namespace banyan::spawn {

inline constexpr std::string_view kSlurmTaskSubcommand = "slurm-task";

class SlurmSpawner final : public Spawner {
 public:
  SlurmSpawner(asio::io_context& context, Scheduler& scheduler)
      : context_(context), scheduler_(scheduler), batch_timer_(scheduler) {}
  ~SlurmSpawner() override;

  // Spawns that follow each other without a pause share a step, one for each component of a
  // heterogeneous job.
  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  // srun keeps running, because Slurm kills the processes of a step that ends.
  void cancel_spawns() override;
  // A killed srun cancels its step, so a resident tree's srun is detached. It exits with its tasks.
  void commit_spawns() override;

 private:
  struct Step {
    Step(wire::SlurmStepT step_spec, Scheduler& scheduler);

    bool is_partly_silent() const {
      return !silent_hosts.empty() && silent_hosts.size() != host_count;
    }

    wire::SlurmStepT spec;
    std::set<std::string> silent_hosts;
    size_t host_count;
    Timer stall_timer;
    std::optional<TimePoint> split_deadline;
    bool is_replaced = false;  // or cancelled: its events are ignored
    std::optional<Starter> srun;
    std::optional<Starter> node_query;
  };

  static wire::SlurmStepT select_hosts(const Step& step, bool is_silent);
  static wire::SlurmStepT select_hosts(const Step& step, const std::set<std::string>& hosts,
                                       bool is_listed);
  void start_step(wire::SlurmStepT spec);
  // Returns false, and does nothing, unless `step` has both announced and silent hosts.
  bool split_step(Step& step);
  // Replaces a step whose hosts are all silent.
  void halve_step(Step& step);
  // Removes the job's current nodes from step.silent_hosts, then calls handle_node_list.
  void query_job_nodes(Step& step, const std::string& failure);
  void handle_node_list(Step& step, const std::string& failure);
  void handle_stderr_line(Step& step, std::string_view line);
  void handle_exit(Step& step, const std::string& failure);
  void report_failures(const wire::SlurmStepT& spec, const std::string& cause);
  void report_failure(SlotIndex slot, const std::string& cause);

  asio::io_context& context_;
  Scheduler& scheduler_;
  std::map<uint32_t, wire::SlurmStepT> next_steps_;  // by component
  Timer batch_timer_;
  std::map<SlotIndex, FailureHandler> failure_handlers_;
  std::list<Step> steps_;
};

// `banyan slurm-task`: starts the daemons of this host, and returns once they have exited.
int run_slurm_task();

}  // namespace banyan::spawn

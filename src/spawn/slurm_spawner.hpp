// Starts daemons inside a Slurm allocation. One srun runs `banyan slurm-task` on every host, since
// a step per daemon would cost slurmctld a request each. So all daemons call back the root.
#pragma once

#include <list>
#include <map>

#include "core/launch/launch_ports.hpp"
#include "spawn/starter.hpp"

namespace banyan::spawn {

inline constexpr std::string_view kSlurmTaskSubcommand = "slurm-task";

class SlurmSpawner final : public Spawner {
 public:
  SlurmSpawner(asio::io_context& context, Scheduler& scheduler)
      : context_(context), batch_timer_(scheduler) {}

  // Spawns that follow each other without a pause share a step.
  void start_spawn(const wire::TicketT& ticket, FailureHandler on_failure) override;
  // srun keeps running, because Slurm kills the processes of a step that ends.
  void cancel_spawns() override;

 private:
  void start_step();
  void handle_stderr_line(std::string_view line);
  void report_failure(SlotIndex slot, const std::string& cause);

  asio::io_context& context_;
  wire::SlurmStepT next_step_;
  Timer batch_timer_;
  std::map<SlotIndex, FailureHandler> failure_handlers_;
  std::list<Starter> steps_;
};

// `banyan slurm-task`: starts the daemons of this host, and returns once they have exited.
int run_slurm_task();

}  // namespace banyan::spawn

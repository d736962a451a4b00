// Asks Slurm for the state of the job whose step runs the daemons. Signals do not reveal it:
// `scancel` and `scancel --signal=TERM` look the same to a step, and a root on a login node gets
// neither those nor the suspension.
#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <optional>
#include <string>

#include "core/base/scheduler.hpp"
#include "spawn/starter.hpp"

namespace banyan {

class SlurmJobMonitor {
 public:
  struct Callbacks {
    std::function<bool()> has_silent_nodes;
    std::function<void(bool is_suspended)> on_suspension_changed;
    // Ends a check_termination. has_ended is false if Slurm does not answer.
    std::function<void(bool has_ended)> on_termination_checked;
  };

  SlurmJobMonitor(asio::io_context& context, Scheduler& scheduler, Callbacks callbacks);

  // Call it when a process of the step has received SIGTERM.
  void check_termination();
  bool is_checking_termination() const { return is_check_requested_ || is_check_running_; }

 private:
  void poll_silent_nodes();
  void start_query();
  void parse_line(std::string_view line);
  void finish_query();
  void set_suspended(bool is_suspended);

  asio::io_context& context_;
  Scheduler& scheduler_;
  Callbacks callbacks_;
  std::optional<spawn::Starter> query_;
  std::string job_line_prefix_;
  bool is_own_job_ = false;  // the lines of the query describe this job, not another array task
  std::string state_;        // of the running query; empty until it is known
  bool is_check_requested_ = false;
  bool is_check_running_ = false;
  bool is_suspended_ = false;
  TimePoint query_end_time_;
  Timer poll_timer_{scheduler_};
  Timer query_timer_{scheduler_};
};

}  // namespace banyan

#include "daemon/root/slurm_job_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "os/process/environment.hpp"

namespace banyan {
namespace {

// The first query for a silent node leaves Slurm 2 s before the node would be declared dead.
constexpr std::chrono::seconds kPollInterval{1};
constexpr std::chrono::seconds kSuspendedQueryInterval{10};
constexpr std::chrono::seconds kQueryTimeout{5};

// squeue would apply the filters in the user's SQUEUE_* variables.
constexpr const char* kQueryScript = R"(exec scontrol show job "$SLURM_JOB_ID" >&2)";
constexpr std::string_view kStatePrefix = "   JobState=";
constexpr std::array<std::string_view, 2> kSuspendedStates{"SUSPENDED", "STOPPED"};
// In every state besides these and the suspended ones, the job is losing its nodes.
constexpr std::array<std::string_view, 4> kRunningStates{"RUNNING", "CONFIGURING", "RESIZING",
                                                         "SIGNALING"};

}  // namespace

SlurmJobMonitor::SlurmJobMonitor(asio::io_context& context, Scheduler& scheduler,
                                 Callbacks callbacks)
    : context_(context), scheduler_(scheduler), callbacks_(std::move(callbacks)) {
  const std::vector<std::string> environment = os::get_environment();
  job_line_prefix_ =
      fmt::format("JobId={} ", os::find_variable(environment, "SLURM_JOB_ID").value_or(""));
  poll_timer_.start(kPollInterval, [this] { poll_silent_nodes(); });
}

// A query that is already running may predate the signal.
void SlurmJobMonitor::check_termination() {
  is_check_requested_ = true;
  if (!query_) start_query();
}

void SlurmJobMonitor::poll_silent_nodes() {
  poll_timer_.start(kPollInterval, [this] { poll_silent_nodes(); });
  if (query_) return;
  if (!callbacks_.has_silent_nodes()) {
    set_suspended(false);
  } else if (!is_suspended_ || scheduler_.get_time() - query_end_time_ >= kSuspendedQueryInterval) {
    start_query();
  }
}

void SlurmJobMonitor::start_query() {
  is_check_running_ = std::exchange(is_check_requested_, false);
  is_own_job_ = false;
  state_.clear();
  query_timer_.start(kQueryTimeout, [this] { finish_query(); });
  query_.emplace(
      context_, std::vector<std::string>{"/bin/sh", "-c", kQueryScript}, os::get_environment(),
      Frame{}, [this](const std::string& /*failure*/) { finish_query(); },
      [this](std::string_view line) { parse_line(line); });
}

void SlurmJobMonitor::parse_line(std::string_view line) {
  if (line.starts_with("JobId=")) is_own_job_ = line.starts_with(job_line_prefix_);
  if (!is_own_job_ || !line.starts_with(kStatePrefix)) return;
  line.remove_prefix(kStatePrefix.size());
  state_ = line.substr(0, line.find(' '));
}

void SlurmJobMonitor::finish_query() {
  query_timer_.cancel();
  query_.reset();
  query_end_time_ = scheduler_.get_time();
  if (!state_.empty()) set_suspended(std::ranges::count(kSuspendedStates, state_) != 0);
  if (std::exchange(is_check_running_, false)) {
    callbacks_.on_termination_checked(!state_.empty() && !is_suspended_ &&
                                      std::ranges::count(kRunningStates, state_) == 0);
  }
  if (is_check_requested_ && !query_) start_query();
}

void SlurmJobMonitor::set_suspended(bool is_suspended) {
  if (std::exchange(is_suspended_, is_suspended) != is_suspended) {
    callbacks_.on_suspension_changed(is_suspended);
  }
}

}  // namespace banyan

// The signals that end a launcher's jobs, and a way to notice them outside its event loop.
#pragma once

#include <array>
#include <chrono>
#include <csignal>
#include <optional>
#include <string>
#include <vector>

namespace banyan::cli {

// These only go to the running ranks, and never end a launcher.
inline constexpr std::array kForwardedSignals{SIGUSR1, SIGUSR2};

// Without SIGHUP if it is ignored, as under nohup.
std::vector<int> list_termination_signals();
std::string describe_termination(int signal_number);

// Returns the signal, or 0 after `timeout`. It also receives one that is blocked or ignored.
// Requires that no other thread accepts it.
int wait_for_termination_signal(std::chrono::milliseconds timeout);

// Records a received signal for raise_received_interrupt, and returns it. Async-signal-safe.
int record_signal(int signal_number);
// Ends the process by SIGINT if it has received one, and that is the cause of exit_status. A shell
// continues its script or loop after a command that only exits.
void raise_received_interrupt(int exit_status);

// One request to terminate can arrive as several signals. A closing terminal sends SIGHUP twice,
// and SIGTERM too if the job is suspended; systemd sends both; `timeout` sends SIGTERM twice.
class TerminationFilter {
 public:
  // Call it for each termination signal.
  bool is_new_request(int signal_number);

 private:
  bool has_request_ = false;
  bool has_hangup_ = false;
  std::optional<std::chrono::steady_clock::time_point> sigterm_time_;
};

// Defers a termination signal until its destruction. A second one ends the process at once, and an
// ignored one stays ignored. Requires that these signals have no handler.
class TerminationDeferral {
 public:
  TerminationDeferral();
  TerminationDeferral(const TerminationDeferral&) = delete;
  TerminationDeferral& operator=(const TerminationDeferral&) = delete;
  ~TerminationDeferral();

  static bool has_signal();
  // Throws ProgramError in place of a deferred signal.
  static void throw_if_signalled();

 private:
  std::vector<int> signal_numbers_;
};

}  // namespace banyan::cli

#include "cli/stdio/termination_signals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "cli/stdio/suspension.hpp"

namespace banyan::cli {

std::vector<int> list_termination_signals() {
  std::vector<int> signal_numbers{SIGINT, SIGTERM, SIGQUIT};
  if (!is_signal_ignored(SIGHUP)) signal_numbers.push_back(SIGHUP);
  return signal_numbers;
}

std::string describe_termination(int signal_number) {
  return fmt::format("the launcher received SIG{}", ::sigabbrev_np(signal_number));
}

int wait_for_termination_signal(std::chrono::milliseconds timeout) {
  sigset_t signals;
  sigset_t previous_mask;
  sigemptyset(&signals);
  for (const int signal_number : list_termination_signals()) sigaddset(&signals, signal_number);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec duration{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  const int signal_number = ::sigtimedwait(&signals, nullptr, &duration);
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return std::max(signal_number, 0);
}

}  // namespace banyan::cli

#include "cli/stdio/termination_signals.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <csignal>
#include <cstring>
#include <utility>

#include "cli/stdio/suspension.hpp"
#include "cli/text/usage_error.hpp"
#include "wire/job_end.hpp"

namespace banyan::cli {
namespace {

// `timeout` sends one signal twice: to its child and to its process group.
constexpr std::chrono::milliseconds kDuplicateSignalInterval{100};

std::atomic<bool> has_received_interrupt;
std::atomic<int> deferred_signal_number;
std::atomic<std::chrono::steady_clock::time_point> deferred_signal_time;

void defer_signal(int signal_number) {
  const auto now = std::chrono::steady_clock::now();
  if (deferred_signal_number == 0) {
    deferred_signal_time = now;
    deferred_signal_number = signal_number;
  } else if (now - deferred_signal_time.load() > kDuplicateSignalInterval) {
    std::signal(signal_number, SIG_DFL);
    std::raise(signal_number);
  }
}

}  // namespace

int record_signal(int signal_number) {
  if (signal_number == SIGINT) has_received_interrupt = true;
  return signal_number;
}

bool TerminationFilter::is_new_request(int signal_number) {
  record_signal(signal_number);
  const bool is_first = !std::exchange(has_request_, true);
  has_hangup_ |= signal_number == SIGHUP;
  if (signal_number != SIGTERM) return is_first || signal_number != SIGHUP;
  const auto now = std::chrono::steady_clock::now();
  const auto previous_time = std::exchange(sigterm_time_, now);
  return previous_time ? now - *previous_time > kDuplicateSignalInterval : !has_hangup_;
}

TerminationDeferral::TerminationDeferral() : signal_numbers_(list_termination_signals()) {
  std::erase_if(signal_numbers_, is_signal_ignored);
  for (const int signal_number : signal_numbers_) std::signal(signal_number, defer_signal);
}

TerminationDeferral::~TerminationDeferral() {
  for (const int signal_number : signal_numbers_) std::signal(signal_number, SIG_DFL);
  if (!has_signal()) return;
  std::raise(deferred_signal_number);
  // Process 1 of a container ignores a signal that has no handler.
  std::_Exit(kSignalStatusBase + deferred_signal_number);
}

bool TerminationDeferral::has_signal() { return deferred_signal_number != 0; }

void TerminationDeferral::throw_if_signalled() {
  if (const int signal_number = record_signal(deferred_signal_number.exchange(0))) {
    throw ProgramError(kSignalStatusBase + signal_number, describe_termination(signal_number));
  }
}

std::vector<int> list_termination_signals() {
  std::vector<int> signal_numbers{SIGINT, SIGTERM, SIGQUIT};
  if (!is_signal_ignored(SIGHUP)) signal_numbers.push_back(SIGHUP);
  return signal_numbers;
}

std::string describe_termination(int signal_number) {
  return fmt::format("the launcher received SIG{}", ::sigabbrev_np(signal_number));
}

int wait_for_termination_signal(std::chrono::milliseconds timeout) {
  if (const int signal_number = deferred_signal_number.exchange(0)) {
    return record_signal(signal_number);
  }
  sigset_t signals;
  sigset_t previous_mask;
  sigemptyset(&signals);
  for (const int signal_number : list_termination_signals()) sigaddset(&signals, signal_number);
  const auto seconds = std::chrono::floor<std::chrono::seconds>(timeout);
  const timespec duration{seconds.count(), std::chrono::nanoseconds(timeout - seconds).count()};
  ::pthread_sigmask(SIG_BLOCK, &signals, &previous_mask);
  const int signal_number = ::sigtimedwait(&signals, nullptr, &duration);
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  return record_signal(std::max(signal_number, 0));
}

void raise_received_interrupt(int exit_status) {
  if (!has_received_interrupt || exit_status != kSignalStatusBase + SIGINT) return;
  std::signal(SIGINT, SIG_DFL);
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  ::pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
  std::raise(SIGINT);
}

}  // namespace banyan::cli

#include "cli/stdio/signal_filter.hpp"

#include <algorithm>
#include <array>
#include <csignal>

#include "cli/stdio/termination_signals.hpp"
#include "os/process/scheduler_signals.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kMaxSenderCount = 64;

std::array<pid_t, kMaxSenderCount> sender_pids;
size_t sender_count = 0;
std::array<sighandler_t, NSIG> filtered_handlers;

bool is_ignored_sender(const siginfo_t& information) {
  // The pid is 0 if the launcher runs in a container, and the sender outside of it.
  return information.si_code == SI_USER &&
         (information.si_pid == 0 ||
          std::ranges::count(std::span(sender_pids).first(sender_count), information.si_pid) != 0);
}

void filter_signal(int signal_number, siginfo_t* information, void* /*context*/) {
  if (is_ignored_sender(*information)) {
    record_signal(signal_number);
    return;
  }
  if (const sighandler_t handler = filtered_handlers[signal_number]; handler != SIG_DFL) {
    handler(signal_number);
    return;
  }
  std::signal(signal_number, SIG_DFL);
  std::raise(signal_number);
}

}  // namespace

void ignore_signal_senders(std::span<const pid_t> pids) {
  sender_count = std::min(pids.size(), kMaxSenderCount);
  std::ranges::copy(pids.first(sender_count), sender_pids.begin());
  filter_signal_handlers();
}

void filter_signal_handlers() {
  if (sender_count == 0) return;
  for (const int signal_number : os::list_scheduler_signals()) {
    struct sigaction action {};
    ::sigaction(signal_number, nullptr, &action);
    if ((action.sa_flags & SA_SIGINFO) != 0 || action.sa_handler == SIG_IGN) continue;
    filtered_handlers[signal_number] = action.sa_handler;
    action.sa_sigaction = filter_signal;
    action.sa_flags |= SA_SIGINFO | SA_RESTART;
    ::sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace banyan::cli

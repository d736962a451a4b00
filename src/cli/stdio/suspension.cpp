#include "cli/stdio/suspension.hpp"

#include <sys/signalfd.h>

#include <asio/post.hpp>
#include <csignal>

#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

constexpr Duration kPollInterval = std::chrono::milliseconds(10);

sigset_t make_signal_set(int signal_number) {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, signal_number);
  return signals;
}

void change_signal_mask(int operation, int signal_number) {
  const sigset_t signals = make_signal_set(signal_number);
  ::pthread_sigmask(operation, &signals, nullptr);
}

bool is_signal_pending(int signal_number) {
  sigset_t signals;
  ::sigpending(&signals);
  return ::sigismember(&signals, signal_number) == 1;
}

// Each of the two signals discards a pending instance of the other.
void stop_until_continued() {
  change_signal_mask(SIG_UNBLOCK, SIGTSTP);
  change_signal_mask(SIG_BLOCK, SIGTSTP);
  // The kernel discards SIGTSTP in an orphaned process group.
  if (!is_signal_pending(SIGCONT) && !is_signal_pending(SIGTSTP)) std::raise(SIGSTOP);
}

}  // namespace

bool is_signal_ignored(int signal_number) {
  struct sigaction action {};
  ::sigaction(signal_number, nullptr, &action);
  return action.sa_handler == SIG_IGN;
}

Suspension::Suspension(asio::io_context& context, Scheduler& scheduler, Callbacks callbacks)
    : callbacks_(std::move(callbacks)), pending_signal_(context), timer_(scheduler) {
  if (is_signal_ignored(SIGTSTP)) return;
  const sigset_t signals = make_signal_set(SIGTSTP);
  pending_signal_.assign(os::check_result(::signalfd(-1, &signals, SFD_CLOEXEC), "signalfd"));
  asio::post(context, [this] {
    change_signal_mask(SIG_BLOCK, SIGTSTP);
    change_signal_mask(SIG_BLOCK, SIGCONT);
    wait_for_signal();
  });
}

void Suspension::wait_for_signal() {
  pending_signal_.async_wait(asio::posix::descriptor_base::wait_read,
                             [this](const std::error_code& error) {
                               if (error) return;
                               if (!is_signal_pending(SIGTSTP)) {
                                 wait_for_signal();
                                 return;
                               }
                               callbacks_.set_jobs_suspended(true);
                               stop_after_requests();
                             });
}

void Suspension::stop_after_requests() {
  timer_.start(kPollInterval, [this] {
    if (is_signal_pending(SIGTSTP) && callbacks_.has_unsent_requests()) {
      stop_after_requests();
      return;
    }
    stop_until_continued();
    callbacks_.set_jobs_suspended(false);
    wait_for_signal();
  });
}

}  // namespace banyan::cli

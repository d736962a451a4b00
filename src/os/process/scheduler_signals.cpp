#include "os/process/scheduler_signals.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <initializer_list>

#include "wire/job_end.hpp"

namespace banyan::os {
namespace {

// The launcher, which gets SIGTERM at about the same time, has ended the job by then.
constexpr std::chrono::seconds kTerminationDelay =
    kTerminationGracePeriod + std::chrono::seconds(2);

int termination_signal = SIGTERM;

void schedule_termination(int /*signal_number*/) {
  if (const unsigned remaining_s = ::alarm(kTerminationDelay.count())) ::alarm(remaining_s);
}

void handle_alarm(int /*signal_number*/, siginfo_t* info, void* /*context*/) {
  if (is_tolerated_signal(info->si_code)) return;
  std::signal(SIGALRM, SIG_DFL);
  std::raise(SIGALRM);
}

// Omits SIGTERM and SIGALRM.
void ignore_notification_signals() {
  for (const int signal_number : {SIGHUP, SIGINT, SIGQUIT, SIGABRT, SIGUSR1, SIGUSR2, SIGPIPE,
                                  SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGIO, SIGPWR}) {
    std::signal(signal_number, SIG_IGN);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) std::signal(number, SIG_IGN);
}

}  // namespace

void ignore_scheduler_signals() {
  ignore_notification_signals();
  for (const int signal_number : {SIGTERM, SIGALRM}) std::signal(signal_number, SIG_IGN);
}

void tolerate_scheduler_signals() {
  if (::secure_getenv("SLURM_JOB_ID") == nullptr) return;
  termination_signal = SIGALRM;
  struct sigaction action {};
  action.sa_sigaction = &handle_alarm;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  ::sigaction(SIGALRM, &action, nullptr);
  std::signal(SIGTERM, &schedule_termination);
  ignore_notification_signals();
}

int get_termination_signal() { return termination_signal; }

bool is_tolerated_signal(int signal_code) {
  return termination_signal == SIGALRM && signal_code == SI_USER;
}

}  // namespace banyan::os

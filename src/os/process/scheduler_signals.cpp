#include "os/process/scheduler_signals.hpp"

#include <sys/signalfd.h>

#include <csignal>
#include <cstdlib>
#include <initializer_list>

#include "os/io/system_error.hpp"

namespace banyan::os {
namespace {

sigset_t make_sigterm_set() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  return signals;
}

}  // namespace

void ignore_scheduler_signals() {
  for (const int signal_number :
       {SIGHUP, SIGINT, SIGQUIT, SIGABRT, SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM, SIGTERM, SIGXCPU,
        SIGXFSZ, SIGVTALRM, SIGPROF, SIGIO, SIGPWR}) {
    std::signal(signal_number, SIG_IGN);
  }
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) std::signal(number, SIG_IGN);
}

bool is_in_slurm_job() { return ::secure_getenv("SLURM_JOB_ID") != nullptr; }

// Linux keeps a blocked signal pending even if it is ignored.
void tolerate_scheduler_signals() {
  if (!is_in_slurm_job()) return;
  ignore_scheduler_signals();
  const sigset_t signals = make_sigterm_set();
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

FileDescriptor open_sigterm_descriptor() {
  const sigset_t signals = make_sigterm_set();
  return FileDescriptor(
      check_result(::signalfd(-1, &signals, SFD_CLOEXEC | SFD_NONBLOCK), "signalfd"));
}

}  // namespace banyan::os

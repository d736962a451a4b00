#include "os/process/scheduler_signals.hpp"

#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>
#include <optional>
#include <vector>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process.hpp"
#include "os/process/process_info.hpp"

namespace banyan::os {
namespace {

sigset_t make_sigterm_set() {
  sigset_t signals;
  ::sigemptyset(&signals);
  ::sigaddset(&signals, SIGTERM);
  return signals;
}

// A child that exits at the first of the blocked `signals`. It leaves the process group, which is
// all that proctrack/pgid signals.
pid_t fork_signal_probe(const sigset_t& signals) {
  const pid_t pid = ::fork();
  if (pid != 0) return pid;
  ::prctl(PR_SET_PDEATHSIG, SIGKILL);
  ::setsid();
  TEMP_FAILURE_RETRY(::sigwaitinfo(&signals, nullptr));
  ::_exit(EXIT_SUCCESS);
}

}  // namespace

std::vector<int> list_scheduler_signals() {
  std::vector<int> numbers{SIGHUP,  SIGINT,  SIGQUIT, SIGABRT,   SIGUSR1, SIGUSR2, SIGPIPE, SIGALRM,
                           SIGTERM, SIGXCPU, SIGXFSZ, SIGVTALRM, SIGPROF, SIGIO,   SIGPWR};
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) numbers.push_back(number);
  return numbers;
}

std::vector<pid_t> list_signalling_processes() {
  std::vector<pid_t> pids{::getpid()};
  if (!is_in_slurm_job()) return pids;
  for (pid_t pid = ::getppid(); pid > 1;
       pid = static_cast<pid_t>(read_process_state(pid).parent_pid)) {
    pids.push_back(pid);
  }
  return pids;
}

void ignore_scheduler_signals() {
  for (const int signal_number : list_scheduler_signals()) std::signal(signal_number, SIG_IGN);
}

void forward_signals_until_children_exit() {
  constexpr std::chrono::seconds kProbeTimeout{1};
  sigset_t signals;
  ::sigemptyset(&signals);
  for (const int signal_number : list_scheduler_signals()) ::sigaddset(&signals, signal_number);
  ::sigaddset(&signals, SIGCHLD);
  ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const pid_t probe_pid = fork_signal_probe(signals);
  const FileDescriptor probe = open_pidfd(probe_pid);
  const auto is_probe = [&](pid_t pid) { return pid == probe_pid; };
  std::optional<bool> needs_forwarding;
  while (true) {
    while (::waitpid(-1, nullptr, WNOHANG) > 0) {
    }
    if (std::ranges::all_of(list_children(::getpid()), is_probe)) break;
    const int signal_number = ::sigwaitinfo(&signals, nullptr);
    if (signal_number < 0 || signal_number == SIGCHLD) continue;
    if (!needs_forwarding) needs_forwarding = !wait_until_readable(probe.get(), kProbeTimeout);
    if (!*needs_forwarding) continue;
    for (const pid_t pid : list_descendants()) {
      if (!is_probe(pid)) ::kill(pid, signal_number);
    }
  }
  kill_descendants();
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

#include "os/process/scheduler_signals.hpp"

#include <unistd.h>

#include <csignal>
#include <cstdlib>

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

}  // namespace

void tolerate_scheduler_signals() {
  if (::secure_getenv("SLURM_JOB_ID") == nullptr) return;
  termination_signal = SIGALRM;
  std::signal(SIGALRM, SIG_DFL);
  std::signal(SIGTERM, &schedule_termination);
  std::signal(SIGUSR1, SIG_IGN);
  std::signal(SIGUSR2, SIG_IGN);
}

int get_termination_signal() { return termination_signal; }

}  // namespace banyan::os

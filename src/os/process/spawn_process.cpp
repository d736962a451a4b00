// The child shares the caller's memory until execve, as with posix_spawn, which in glibc 2.36 can
// neither return a pidfd nor set a parent-death signal or a resource limit.
#include <sched.h>

#include <array>
#include <csignal>

#include "os/process/child_code.hpp"
#include "os/process/clone_proxy.hpp"
#include "os/process/process.hpp"

namespace banyan::os {
namespace {

constexpr size_t kChildStackSize = size_t{64} << 10;

struct ChildState {
  child::Preparation preparation;
  child::Execution execution;
  child::Failure failure;
};

BANYAN_CHILD_CODE int run_child(void* argument) {
  auto& [preparation, execution, failure] = *static_cast<ChildState*>(argument);
  if (preparation.prepare_child(failure)) execution.execute_program(failure);
  return EXIT_FAILURE;
}

}  // namespace

uint64_t find_changed_signals() {
  uint64_t signals = 0;
  for (int signal_number = 1; signal_number < NSIG; ++signal_number) {
    struct sigaction action {};
    // The call fails for glibc's own signals, which may have handlers.
    if (::sigaction(signal_number, nullptr, &action) != 0 || action.sa_handler != SIG_DFL) {
      signals |= get_signal_bit(signal_number);
    }
  }
  return signals;
}

Process spawn_process(const ProcessOptions& options) {
  ChildState state{child::Preparation(options), child::Execution(options)};
  alignas(16) std::array<char, kChildStackSize> stack;
  std::optional<Process> process;
  if (options.keeps_original_session) {
    process = clone_through_proxy(run_child, &state, stack, options.executable);
  }
  if (!process) {
    process = child::clone_process(run_child, &state, stack, CLONE_FILES | CLONE_VFORK,
                                   options.executable);
  }
  if (state.failure.step != nullptr) {
    process->wait_for_exit();
    state.failure.throw_error(options.executable);
  }
  return std::move(*process);
}

}  // namespace banyan::os

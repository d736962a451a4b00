// The child shares the caller's memory until execve, as with posix_spawn, which in glibc 2.36 can
// neither return a pidfd nor set a parent-death signal or a resource limit.
#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <system_error>

#include "os/clone.hpp"
#include "os/process.hpp"
#include "os/resources.hpp"

// Marks code that runs in the child. It makes only raw system calls: no allocation, lock or
// sanitizer hook may touch the state of the suspended thread.
#define BANYAN_CHILD_CODE __attribute__((no_sanitize("address", "thread", "undefined")))

namespace banyan::os {
namespace {

constexpr size_t kChildStackSize = size_t{64} << 10;
constexpr size_t kKernelSignalSetSize = 8;
constexpr int kUnmapped = -1;

struct ChildState {
  const char* executable;
  const char* const* arguments;
  const char* const* environment;
  const char* working_directory;
  int* source_descriptors;  // indexed by the child's descriptor
  int descriptor_count;
  const ResourceLimit* resource_limits;
  size_t resource_limit_count;
  int file_mode_mask;
  const cpu_set_t* affinity_mask;
  size_t affinity_mask_size;  // 0: unchanged
  int parent_death_signal;
  pid_t parent_pid;
  uint64_t signals_to_reset;
  int nice_value;
  bool uses_batch_policy;
  int64_t timer_slack_ns;  // 0: unchanged
  // Written by the child.
  const char* failed_step;
  int error_number;
};

// Ends the sharing of the caller's descriptor table, and copies only its part up to the last
// source.
BANYAN_CHILD_CODE bool unshare_descriptors(const int* sources, int count) {
  int last_source = 0;
  for (int target = 0; target < count; ++target) {
    // NOLINTNEXTLINE(readability-use-std-min-max): sanitizers would instrument std::max
    if (sources[target] > last_source) last_source = sources[target];
  }
  return ::syscall(SYS_close_range, last_source + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0;
}

BANYAN_CHILD_CODE bool map_descriptors(int* sources, int count) {
  if (!unshare_descriptors(sources, count)) return false;
  // Sources inside the target range move above it first, so that no dup3 overwrites one.
  for (int target = 0; target < count; ++target) {
    if (sources[target] == kUnmapped || sources[target] >= count) continue;
    sources[target] = static_cast<int>(::syscall(SYS_fcntl, sources[target], F_DUPFD, count));
    if (sources[target] < 0) return false;
  }
  for (int target = 0; target < count; ++target) {
    if (sources[target] != kUnmapped) {
      if (::syscall(SYS_dup3, sources[target], target, 0) < 0) return false;
      continue;
    }
    ::syscall(SYS_close, target);
    // All lower descriptors are open, so openat returns `target`.
    if (target <= STDERR_FILENO && ::syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR) < 0) {
      return false;
    }
  }
  return ::syscall(SYS_close_range, count, ~0U, 0) == 0;
}

BANYAN_CHILD_CODE bool set_parent_death_signal(int signal_number, pid_t parent_pid) {
  if (signal_number == 0) return true;
  if (::syscall(SYS_prctl, PR_SET_PDEATHSIG, signal_number) != 0) return false;
  errno = ESRCH;
  return ::syscall(SYS_getppid) == parent_pid;  // the parent may have died before the prctl
}

BANYAN_CHILD_CODE void reset_signals(uint64_t signals) {
  // All-zero bytes are SIG_DFL and the empty set in the kernel's layouts too.
  static constexpr struct sigaction kDefaultAction {};
  static constexpr sigset_t kEmptySet{};
  for (int signal_number = 1; signals != 0; ++signal_number, signals >>= 1) {
    if ((signals & 1) == 0) continue;
    ::syscall(SYS_rt_sigaction, signal_number, &kDefaultAction, nullptr, kKernelSignalSetSize);
  }
  ::syscall(SYS_rt_sigprocmask, SIG_SETMASK, &kEmptySet, nullptr, kKernelSignalSetSize);
}

// Returns only on failure, with the name of the step and errno set.
BANYAN_CHILD_CODE const char* execute_program(const ChildState& state) {
  if (!set_parent_death_signal(state.parent_death_signal, state.parent_pid)) return "prctl";
  if (::syscall(SYS_setpgid, 0, 0) != 0) return "setpgid";
  if (!map_descriptors(state.source_descriptors, state.descriptor_count)) {
    return "descriptor mapping";
  }
  if (*state.working_directory != '\0' && ::syscall(SYS_chdir, state.working_directory) != 0) {
    return "chdir";
  }
  for (size_t index = 0; index < state.resource_limit_count; ++index) {
    const ResourceLimit& entry = state.resource_limits[index];
    if (::syscall(SYS_prlimit64, 0, entry.resource, &entry.limit, nullptr) != 0) return "prlimit";
  }
  if (state.affinity_mask_size != 0 &&
      ::syscall(SYS_sched_setaffinity, 0, state.affinity_mask_size, state.affinity_mask) != 0) {
    return "sched_setaffinity";
  }
  if (state.file_mode_mask >= 0) ::syscall(SYS_umask, state.file_mode_mask);
  ::syscall(SYS_setpriority, PRIO_PROCESS, 0, state.nice_value);
  if (state.uses_batch_policy) {
    const sched_param parameters{};
    ::syscall(SYS_sched_setscheduler, 0, SCHED_BATCH, &parameters);
  }
  if (state.timer_slack_ns != 0) ::syscall(SYS_prctl, PR_SET_TIMERSLACK, state.timer_slack_ns);
  reset_signals(state.signals_to_reset);
  ::syscall(SYS_execve, state.executable, state.arguments, state.environment);
  return "execve";
}

BANYAN_CHILD_CODE int run_child(void* argument) {
  auto* state = static_cast<ChildState*>(argument);
  state->failed_step = execute_program(*state);
  state->error_number = errno;
  return EXIT_FAILURE;
}

std::vector<const char*> make_pointer_array(std::span<const std::string> head,
                                            std::span<const std::string> tail = {}) {
  std::vector<const char*> pointers(head.size() + tail.size() + 1);
  const auto end = std::ranges::transform(head, pointers.begin(), &std::string::c_str).out;
  std::ranges::transform(tail, end, &std::string::c_str);
  return pointers;
}

std::vector<int> make_source_table(const std::vector<DescriptorMapping>& mappings) {
  std::vector<int> sources(STDERR_FILENO + 1, kUnmapped);
  for (const auto& mapping : mappings) {
    const auto index = static_cast<size_t>(mapping.child_descriptor);
    if (index >= sources.size()) sources.resize(index + 1, kUnmapped);
    sources[index] = mapping.parent_descriptor;
  }
  return sources;
}

std::vector<ResourceLimit> add_descriptor_limit(std::vector<ResourceLimit> limits) {
  const auto original_limit = get_original_descriptor_limit();
  if (original_limit &&
      std::ranges::count(limits, int{RLIMIT_NOFILE}, &ResourceLimit::resource) == 0) {
    limits.push_back({RLIMIT_NOFILE, *original_limit});
  }
  return limits;
}

std::vector<cpu_set_t> make_affinity_mask(const std::vector<uint32_t>& cpu_numbers) {
  std::vector<cpu_set_t> mask;
  for (const uint32_t cpu_number : cpu_numbers) {
    mask.resize(std::max<size_t>(mask.size(), cpu_number / CPU_SETSIZE + 1));
    CPU_SET(cpu_number % CPU_SETSIZE, &mask[cpu_number / CPU_SETSIZE]);
  }
  return mask;
}

[[noreturn]] void throw_spawn_error(int error_number, const std::string& executable,
                                    const char* step) {
  throw std::system_error(error_number, std::generic_category(),
                          "cannot execute '" + executable + "': " + step);
}

const char* describe_failed_step(const ChildState& state) {
  if (std::string_view(state.failed_step) != "execve") return state.failed_step;
  if (state.error_number == ENOEXEC) return "it has no #! line and is no binary for this machine";
  if (state.error_number == ENOENT && ::access(state.executable, F_OK) == 0) {
    return "its interpreter is missing, or its #! line ends with CRLF";
  }
  return state.failed_step;
}

Process clone_child(ChildState& state) {
  // A handler of the caller must not run in the child, which shares its memory.
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  alignas(16) std::array<char, kChildStackSize> stack;
  int pidfd = -1;
  const pid_t pid = clone_without_interceptor(
      run_child, stack.data() + stack.size(),
      CLONE_VM | CLONE_FILES | CLONE_VFORK | CLONE_PIDFD | SIGCHLD, &state, &pidfd);
  const int error_number = errno;
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  if (pid < 0) throw_spawn_error(error_number, state.executable, "clone");
  return {pid, FileDescriptor(pidfd)};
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
  const auto arguments = make_pointer_array(options.arguments);
  const auto environment = make_pointer_array(options.environment, options.shared_environment);
  auto sources = make_source_table(options.descriptors);
  const auto resource_limits = add_descriptor_limit(options.resource_limits);
  const auto affinity_mask = make_affinity_mask(options.cpu_numbers);
  ChildState state{
      .executable = options.executable.c_str(),
      .arguments = arguments.data(),
      .environment = environment.data(),
      .working_directory = options.working_directory.c_str(),
      .source_descriptors = sources.data(),
      .descriptor_count = static_cast<int>(sources.size()),
      .resource_limits = resource_limits.data(),
      .resource_limit_count = resource_limits.size(),
      .file_mode_mask = options.file_mode_mask,
      .affinity_mask = affinity_mask.data(),
      .affinity_mask_size = affinity_mask.size() * sizeof(cpu_set_t),
      .parent_death_signal = options.parent_death_signal,
      .parent_pid = ::getpid(),
      .signals_to_reset = options.signals_to_reset,
      .nice_value = ::getpriority(PRIO_PROCESS, 0) + options.nice_increment,
      .uses_batch_policy = options.uses_batch_policy && ::sched_getscheduler(0) == SCHED_OTHER,
      .timer_slack_ns = options.timer_slack.count()};
  Process process = clone_child(state);
  if (state.failed_step != nullptr) {
    process.wait_for_exit();
    throw_spawn_error(state.error_number, options.executable, describe_failed_step(state));
  }
  return process;
}

}  // namespace banyan::os

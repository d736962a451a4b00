#include "os/process/child_code.hpp"

#include <fcntl.h>
#include <sched.h>
#include <sys/prctl.h>

#include <algorithm>
#include <csignal>
#include <system_error>

#include "os/process/resources.hpp"

namespace banyan::os::child {
namespace {

constexpr size_t kKernelSignalSetSize = 8;
constexpr int kUnmapped = -1;

// Ends any sharing of the parent's descriptor table, and copies only its part up to the last
// source.
BANYAN_CHILD_CODE int unshare_descriptors(const int* sources, int count) {
  int last_source = 0;
  for (int target = 0; target < count; ++target) {
    // NOLINTNEXTLINE(readability-use-std-min-max): sanitizers would instrument std::max
    if (sources[target] > last_source) last_source = sources[target];
  }
  return call_kernel(SYS_close_range, last_source + 1, ~0U, CLOSE_RANGE_UNSHARE);
}

BANYAN_CHILD_CODE int map_descriptor(int source, int target) {
  if (source != kUnmapped) return call_kernel(SYS_dup3, source, target);
  call_kernel(SYS_close, target);
  // All lower descriptors are open, so openat returns `target`.
  return target <= STDERR_FILENO ? call_kernel(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR) : 0;
}

BANYAN_CHILD_CODE int map_descriptors(int* sources, int count) {
  if (const int result = unshare_descriptors(sources, count); result < 0) return result;
  // Sources inside the target range move above it first, so that no dup3 overwrites one.
  for (int target = 0; target < count; ++target) {
    if (sources[target] == kUnmapped || sources[target] >= count) continue;
    sources[target] = call_kernel(SYS_fcntl, sources[target], F_DUPFD, count);
    if (sources[target] < 0) return sources[target];
  }
  for (int target = 0; target < count; ++target) {
    if (const int result = map_descriptor(sources[target], target); result < 0) return result;
  }
  return call_kernel(SYS_close_range, count, ~0U);
}

BANYAN_CHILD_CODE int set_parent_death_signal(int signal_number, pid_t parent_pid) {
  if (signal_number == 0) return 0;
  const int result = call_kernel(SYS_prctl, PR_SET_PDEATHSIG, signal_number);
  // The parent may have died before the prctl.
  return call_kernel(SYS_getppid) == parent_pid ? result : -ESRCH;
}

BANYAN_CHILD_CODE void reset_signals(uint64_t signals) {
  // All-zero bytes are SIG_DFL and the empty set in the kernel's layouts too.
  static constexpr struct sigaction kDefaultAction {};
  static constexpr sigset_t kEmptySet{};
  for (int signal_number = 1; signals != 0; ++signal_number, signals >>= 1) {
    if ((signals & 1) == 0) continue;
    call_kernel(SYS_rt_sigaction, signal_number, &kDefaultAction, 0, kKernelSignalSetSize);
  }
  call_kernel(SYS_rt_sigprocmask, SIG_SETMASK, &kEmptySet, 0, kKernelSignalSetSize);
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

const char* describe_step(const Failure& failure, const std::string& executable) {
  if (std::string_view(failure.step) != "execve") return failure.step;
  if (failure.error_number == ENOEXEC) return "it has no #! line and is no binary for this machine";
  if (failure.error_number == ENOENT && ::access(executable.c_str(), F_OK) == 0) {
    return "its interpreter is missing, or its #! line ends with CRLF";
  }
  return failure.step;
}

}  // namespace

void Failure::throw_error(const std::string& executable) const {
  throw std::system_error(
      error_number, std::generic_category(),
      "cannot execute '" + executable + "': " + describe_step(*this, executable));
}

Preparation::Preparation(const ProcessOptions& options)
    : source_table_(make_source_table(options.descriptors)),
      sources_(source_table_.data()),
      descriptor_count_(static_cast<int>(source_table_.size())),
      parent_death_signal_(options.parent_death_signal),
      parent_pid_(::getpid()),
      signals_to_reset_(options.signals_to_reset) {}

BANYAN_CHILD_CODE bool Preparation::prepare_child(Failure& failure) {
  if (!failure.check_result(set_parent_death_signal(parent_death_signal_, parent_pid_), "prctl") ||
      !failure.check_result(call_kernel(SYS_setpgid), "setpgid") ||
      !failure.check_result(map_descriptors(sources_, descriptor_count_), "descriptor mapping")) {
    return false;
  }
  reset_signals(signals_to_reset_);
  return true;
}

Execution::Execution(const ProcessOptions& options)
    : options_(options),
      argument_table_(make_pointer_array(options.arguments)),
      environment_table_(make_pointer_array(options.environment, options.shared_environment)),
      limit_table_(add_descriptor_limit(options.resource_limits)),
      affinity_table_(make_affinity_mask(options.cpu_numbers)),
      nice_value_(::getpriority(PRIO_PROCESS, 0) + options.nice_increment),
      uses_batch_policy_(options.uses_batch_policy && ::sched_getscheduler(0) == SCHED_OTHER) {}

BANYAN_CHILD_CODE void Execution::execute_program(Failure& failure) const {
  if (*working_directory_ != '\0' &&
      !failure.check_result(call_kernel(SYS_chdir, working_directory_), "chdir")) {
    return;
  }
  for (const ResourceLimit* entry = limits_; entry != limits_ + limit_count_; ++entry) {
    const int result = call_kernel(SYS_prlimit64, 0, entry->resource, &entry->limit);
    if (!failure.check_result(result, "prlimit")) return;
  }
  if (affinity_mask_size_ != 0) {
    const int result = call_kernel(SYS_sched_setaffinity, 0, affinity_mask_size_, affinity_mask_);
    if (!failure.check_result(result, "sched_setaffinity")) return;
  }
  if (options_.file_mode_mask >= 0) call_kernel(SYS_umask, options_.file_mode_mask);
  static constexpr sched_param kNoPriority{};
  if (options_.uses_idle_policy) {
    call_kernel(SYS_sched_setscheduler, 0, SCHED_IDLE, &kNoPriority);
  } else {
    call_kernel(SYS_setpriority, PRIO_PROCESS, 0, nice_value_);
    if (uses_batch_policy_) call_kernel(SYS_sched_setscheduler, 0, SCHED_BATCH, &kNoPriority);
  }
  if (timer_slack_ns_ != 0) call_kernel(SYS_prctl, PR_SET_TIMERSLACK, timer_slack_ns_);
  failure.check_result(call_kernel(SYS_execve, executable_, arguments_, environment_), "execve");
}

Process clone_process(int (*function)(void*), void* argument, std::span<char> stack,
                      int extra_flags, const std::string& executable) {
  // A handler of the caller must not run in the child, which shares its memory.
  sigset_t all_signals;
  sigset_t previous_mask;
  ::sigfillset(&all_signals);
  ::pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask);
  int pidfd = -1;
  const pid_t pid =
      clone_without_interceptor(function, stack.data() + stack.size(),
                                CLONE_VM | CLONE_PIDFD | SIGCHLD | extra_flags, argument, &pidfd);
  const Failure failure{"clone", errno};
  ::pthread_sigmask(SIG_SETMASK, &previous_mask, nullptr);
  if (pid < 0) failure.throw_error(executable);
  return {pid, FileDescriptor(pidfd)};
}

}  // namespace banyan::os::child

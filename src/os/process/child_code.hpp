// The steps of a child between clone and execve, while it shares its parent's memory.
#pragma once

#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <cstdint>
#include <span>
#include <type_traits>
#include <vector>

#include "os/process/process.hpp"

// Marks code that runs in the child. It makes only raw system calls: no allocation, lock or
// sanitizer hook may touch the state of the parent's thread.
#define BANYAN_CHILD_CODE __attribute__((no_sanitize("address", "thread", "undefined")))

// glibc's clone under its second name. ThreadSanitizer intercepts `clone` and treats it as fork,
// which corrupts its state under CLONE_VM.
extern "C" int clone_without_interceptor(int (*function)(void*), void* stack, int flags,
                                         void* argument, ...) __asm__("__clone");

namespace banyan::os::child {

template <typename Value>
BANYAN_CHILD_CODE intptr_t convert_to_word(Value value) {
  if constexpr (std::is_pointer_v<Value>) {
    return reinterpret_cast<intptr_t>(value);
  } else {
    return static_cast<intptr_t>(value);
  }
}

// Returns the system call's result, or a negated errno value.
template <typename First = int, typename Second = int, typename Third = int, typename Fourth = int>
BANYAN_CHILD_CODE int call_kernel(intptr_t number, First first = 0, Second second = 0,
                                  Third third = 0, Fourth fourth = 0) {
  const intptr_t words[] = {convert_to_word(first), convert_to_word(second), convert_to_word(third),
                            convert_to_word(fourth)};
  const auto result = ::syscall(number, words[0], words[1], words[2], words[3]);
  return result < 0 ? -errno : static_cast<int>(result);
}

// Written by the child, and read once it has executed a program or exited.
struct Failure {
  // Records `step_name` if `result` is an error of call_kernel. Returns whether it is a success.
  BANYAN_CHILD_CODE bool check_result(int result, const char* step_name) {
    if (result >= 0) return true;
    step = step_name;
    error_number = -result;
    return false;
  }
  // Throws std::system_error.
  [[noreturn]] void throw_error(const std::string& executable) const;

  const char* step = nullptr;
  int error_number = 0;
};

// The steps that do not depend on the program. Of `options`, it uses `descriptors`,
// parent_death_signal and signals_to_reset.
class Preparation {
 public:
  explicit Preparation(const ProcessOptions& options);
  bool prepare_child(Failure& failure);

 private:
  std::vector<int> source_table_;  // indexed by the child's descriptor
  // The child calls no library function, not even an accessor: sanitizers instrument those.
  int* sources_;
  int descriptor_count_;
  int parent_death_signal_;
  pid_t parent_pid_;
  uint64_t signals_to_reset_;
};

// The other steps. It refers to `options`.
class Execution {
 public:
  explicit Execution(const ProcessOptions& options);
  // Returns only on failure.
  void execute_program(Failure& failure) const;

 private:
  const ProcessOptions& options_;
  std::vector<const char*> argument_table_;
  std::vector<const char*> environment_table_;
  std::vector<ResourceLimit> limit_table_;
  std::vector<cpu_set_t> affinity_table_;
  const char* executable_ = options_.executable.c_str();
  const char* working_directory_ = options_.working_directory.c_str();
  const char* const* arguments_ = argument_table_.data();
  const char* const* environment_ = environment_table_.data();
  const ResourceLimit* limits_ = limit_table_.data();
  size_t limit_count_ = limit_table_.size();
  const cpu_set_t* affinity_mask_ = affinity_table_.data();
  size_t affinity_mask_size_ = affinity_table_.size() * sizeof(cpu_set_t);  // 0: unchanged
  int64_t timer_slack_ns_ = options_.timer_slack.count();
  int nice_value_;
  bool uses_batch_policy_;
};

// Runs `function` on `stack` in a child that shares the caller's memory and has all signals
// blocked. Throws std::system_error, which names `executable`.
Process clone_process(int (*function)(void*), void* argument, std::span<char> stack,
                      int extra_flags, const std::string& executable);

}  // namespace banyan::os::child

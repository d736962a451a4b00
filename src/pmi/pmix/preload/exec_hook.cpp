// Keeps the hook's entry in LD_PRELOAD correct for each program that a process executes.
//
// - It is restored after a wrapper has replaced or removed the variable.
// - It is removed if the hook's file is out of reach, as in a container, because the loader would
//   print an error for each program.
//
// These functions may run after vfork, so they write only to their stack.
#include <spawn.h>

#include <cstdarg>

#include "pmi/pmix/preload/libraries.hpp"

namespace banyan::pmi::preload {
namespace {

constexpr const char* kPreloadVariable = "LD_PRELOAD";

using Strings = char* const*;

// As in the loader.
bool is_separator(char character) { return character == ':' || character == ' '; }

// Removes `entry` and its separator from `list`. Returns whether it was there.
bool remove_entry(char* list, const char* entry) {
  bool has_removed = false;
  while (char* start = const_cast<char*>(find_last(list, entry))) {
    const char* end = start + get_length(entry);
    if (start != list && is_separator(start[-1])) {
      --start;
    } else if (is_separator(*end)) {
      ++end;
    }
    copy_text(start, end);
    has_removed = true;
  }
  return has_removed;
}

struct EnvironmentSummary {
  size_t variable_count = 0;
  const char* preload_list = "";
  bool has_socket = false;
  bool is_listing_libraries = false;  // as ldd does
};

EnvironmentSummary summarize_environment(Strings environment) {
  EnvironmentSummary summary;
  for (; environment != nullptr && *environment != nullptr; ++environment) {
    ++summary.variable_count;
    if (const char* list = get_value(*environment, kPreloadVariable)) summary.preload_list = list;
    if (const char* name = get_value(*environment, kClientSocketVariable)) {
      summary.has_socket = *name != 0;
    }
    if (get_value(*environment, "LD_TRACE_LOADED_OBJECTS")) summary.is_listing_libraries = true;
  }
  return summary;
}

// Returns execute(environment), or its result for a corrected copy of `environment`.
template <typename Execute>
int execute_with_hook(Strings environment, Execute execute) {
  const HookPath hook = get_hook_path();
  if (hook.directory_end == nullptr) return execute(environment);
  const EnvironmentSummary summary = summarize_environment(environment);
  const bool has_hook = find_last(summary.preload_list, kHookEntrySuffix) != nullptr;
  const bool needs_hook =
      summary.has_socket && !summary.is_listing_libraries && is_readable(hook.path);
  if (has_hook == needs_hook) return execute(environment);

  const size_t entry_size = hook.get_path_size(kHookEntrySuffix);
  auto* entry = static_cast<char*>(__builtin_alloca(entry_size));
  hook.write_path(entry, kHookEntrySuffix);
  auto* variable = static_cast<char*>(__builtin_alloca(
      get_length(kPreloadVariable) + get_length(summary.preload_list) + entry_size + 2));
  char* list = copy_text(copy_text(variable, kPreloadVariable), "=");
  char* end = copy_text(list, summary.preload_list);
  if (needs_hook) {
    copy_text(copy_text(end, end == list ? "" : ":"), entry);
  } else if (!remove_entry(list, entry)) {
    return execute(environment);  // the entry is another installation's
  }
  auto** copy = static_cast<char**>(__builtin_alloca((summary.variable_count + 2) * sizeof(char*)));
  size_t count = 0;
  for (size_t index = 0; index < summary.variable_count; ++index) {
    if (!get_value(environment[index], kPreloadVariable)) copy[count++] = environment[index];
  }
  if (*list != 0) copy[count++] = variable;
  copy[count] = nullptr;
  return execute(copy);
}

#define BANYAN_FIND_NEXT(name) find_function<decltype(name)>(find_hook()->l_next, #name)

// Another library may intercept these functions too, so it gets the program's own call if possible.
int execute_path(const char* path, Strings arguments) {
  return execute_with_hook(environ, [&](Strings environment) {
    return environment == environ ? BANYAN_FIND_NEXT(execv)(path, arguments)
                                  : BANYAN_FIND_NEXT(execve)(path, arguments, environment);
  });
}

int execute_name(const char* name, Strings arguments) {
  return execute_with_hook(environ, [&](Strings environment) {
    return environment == environ ? BANYAN_FIND_NEXT(execvp)(name, arguments)
                                  : BANYAN_FIND_NEXT(execvpe)(name, arguments, environment);
  });
}

// Returns execute(arguments). `list` is then after the null pointer that ends the arguments.
template <typename Execute>
int collect_arguments(const char* first_argument, va_list& list, Execute execute) {
  va_list copy;
  va_copy(copy, list);
  size_t count = 0;
  for (const char* text = first_argument; text != nullptr; text = va_arg(copy, char*)) ++count;
  va_end(copy);
  auto** arguments = static_cast<char**>(__builtin_alloca((count + 1) * sizeof(char*)));
  arguments[0] = const_cast<char*>(first_argument);
  for (size_t index = 1; index <= count; ++index) arguments[index] = va_arg(list, char*);
  return execute(arguments);
}

// These runtimes are written in Go, and so pass their initial environment to a container without
// calling libc.
[[gnu::constructor]] void handle_container_runtime(int count, char** arguments,
                                                   char** environment) {
  if (count == 0) return;
  const char* separator = find_last(arguments[0], "/");
  const char* name = separator == nullptr ? arguments[0] : separator + 1;
  if (!is_equal(name, "apptainer") && !is_equal(name, "singularity") && !is_equal(name, "podman")) {
    return;
  }
  const HookPath hook = get_hook_path();
  if (hook.directory_end == nullptr) return;
  auto* entry = static_cast<char*>(__builtin_alloca(hook.get_path_size(kHookEntrySuffix)));
  hook.write_path(entry, kHookEntrySuffix);
  remove_entry(const_cast<char*>(summarize_environment(environment).preload_list), entry);
}

}  // namespace
}  // namespace banyan::pmi::preload

using namespace banyan::pmi::preload;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)
#pragma GCC visibility push(default)

int execv(const char* path, Strings arguments) noexcept { return execute_path(path, arguments); }

int execvp(const char* name, Strings arguments) noexcept { return execute_name(name, arguments); }

int execve(const char* path, Strings arguments, Strings environment) noexcept {
  return execute_with_hook(environment, [&](Strings variables) {
    return BANYAN_FIND_NEXT(execve)(path, arguments, variables);
  });
}

int execvpe(const char* name, Strings arguments, Strings environment) noexcept {
  return execute_with_hook(environment, [&](Strings variables) {
    return BANYAN_FIND_NEXT(execvpe)(name, arguments, variables);
  });
}

int fexecve(int descriptor, Strings arguments, Strings environment) noexcept {
  return execute_with_hook(environment, [&](Strings variables) {
    return BANYAN_FIND_NEXT(fexecve)(descriptor, arguments, variables);
  });
}

int execl(const char* path, const char* first_argument, ...) noexcept {
  va_list list;
  va_start(list, first_argument);
  const int result = collect_arguments(
      first_argument, list, [&](Strings arguments) { return execute_path(path, arguments); });
  va_end(list);
  return result;
}

int execlp(const char* name, const char* first_argument, ...) noexcept {
  va_list list;
  va_start(list, first_argument);
  const int result = collect_arguments(
      first_argument, list, [&](Strings arguments) { return execute_name(name, arguments); });
  va_end(list);
  return result;
}

int execle(const char* path, const char* first_argument, ...) noexcept {
  va_list list;
  va_start(list, first_argument);
  const int result = collect_arguments(first_argument, list, [&](Strings arguments) {
    return execve(path, arguments, va_arg(list, Strings));
  });
  va_end(list);
  return result;
}

int posix_spawn(pid_t* pid, const char* path, const posix_spawn_file_actions_t* actions,
                const posix_spawnattr_t* attributes, Strings arguments, Strings environment) {
  return execute_with_hook(environment, [&](Strings variables) {
    return BANYAN_FIND_NEXT(posix_spawn)(pid, path, actions, attributes, arguments, variables);
  });
}

int posix_spawnp(pid_t* pid, const char* name, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, Strings arguments, Strings environment) {
  return execute_with_hook(environment, [&](Strings variables) {
    return BANYAN_FIND_NEXT(posix_spawnp)(pid, name, actions, attributes, arguments, variables);
  });
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)

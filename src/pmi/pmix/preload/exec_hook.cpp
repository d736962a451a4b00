// libc's functions that execute a program, with the environment of preload_variable.hpp.
//
// They may run after vfork, so they write only to their stack.
#include <spawn.h>

#include <cstdarg>
#include <cstdio>
#include <cstdlib>

#include "pmi/pmix/preload/preload_variable.hpp"

namespace banyan::pmi::preload {
namespace {

// Another library may intercept execv or execvp too. It gets the program's own call, unless the
// entry must be added or removed.
bool must_forward_unchanged(decltype(&execv) next_function, decltype(&execv) libc_function) {
  if (next_function == libc_function) return false;
  const EnvironmentSummary summary = summarize_environment(environ);
  return has_entry(summary.preload_list) == needs_entry(summary, get_hook_path());
}

int execute_path(const char* path, Strings arguments) {
  auto* const next_execv = BANYAN_FIND_NEXT(execv);
  if (must_forward_unchanged(next_execv, BANYAN_FIND_IN_LIBC(execv))) {
    return next_execv(path, arguments);
  }
  return execute_with_hook(environ, [&](Strings environment) {
    return environment == environ ? next_execv(path, arguments)
                                  : BANYAN_FIND_NEXT(execve)(path, arguments, environment);
  });
}

int execute_name(const char* name, Strings arguments) {
  auto* const next_execvp = BANYAN_FIND_NEXT(execvp);
  if (must_forward_unchanged(next_execvp, BANYAN_FIND_IN_LIBC(execvp))) {
    return next_execvp(name, arguments);
  }
  return execute_with_hook(environ, [&](Strings environment) {
    return environment == environ ? next_execvp(name, arguments)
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

using SpawnFunction = int(pid_t*, const char*, const posix_spawn_file_actions_t*,
                          const posix_spawnattr_t*, Strings, Strings);

int spawn_process(const char* function_name, SymbolVersion version, pid_t* pid, const char* path,
                  const posix_spawn_file_actions_t* actions, const posix_spawnattr_t* attributes,
                  Strings arguments, Strings environment) {
  auto* const spawn = find_function<SpawnFunction>(find_hook()->l_next, function_name, version);
  return execute_with_hook(environment, [&](Strings variables) {
    return spawn(pid, path, actions, attributes, arguments, variables);
  });
}

// Writes `text` as one word of the shell. Returns the address of the NUL.
char* write_quoted(char* destination, const char* text) {
  destination = copy_text(destination, "'");
  for (; *text != 0; ++text) {
    destination =
        *text == '\'' ? copy_text(destination, "'\\''") : copy_text(destination, text, text + 1);
  }
  return copy_text(destination, "'");
}

size_t get_quoted_length(const char* text) {
  size_t length = 2;
  for (; *text != 0; ++text) length += *text == '\'' ? 4 : 1;
  return length;
}

// Returns execute(command). system and popen pass `environ`, which other threads may read, to the
// shell. So if that lacks the entry, the shell executes itself again with it.
template <typename Execute>
auto run_shell_with_hook(const char* command, Execute execute) {
  constexpr size_t kMaxArgumentSize = size_t{128} * 1024;  // the kernel's MAX_ARG_STRLEN
  constexpr const char* kAssignment = "LD_PRELOAD=";
  constexpr const char* kShellCommand = " exec /bin/sh -c -- ";
  constexpr const char* kShellName = " sh";
  if (command == nullptr || has_entry(summarize_environment(environ).preload_list)) {
    return execute(command);
  }
  return execute_with_hook(environ, [&](Strings environment) {
    if (environment == environ) return execute(command);
    const char* list = summarize_environment(environment).preload_list;
    const size_t size = get_length(kAssignment) + get_quoted_length(list) +
                        get_length(kShellCommand) + get_quoted_length(command) +
                        get_length(kShellName) + 1;
    if (size > kMaxArgumentSize) return execute(command);
    auto* script = static_cast<char*>(__builtin_alloca(size));
    char* end = write_quoted(copy_text(script, kAssignment), list);
    copy_text(write_quoted(copy_text(end, kShellCommand), command), kShellName);
    return execute(script);
  });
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
  return spawn_process("posix_spawn", SymbolVersion::kDefault, pid, path, actions, attributes,
                       arguments, environment);
}

int posix_spawnp(pid_t* pid, const char* name, const posix_spawn_file_actions_t* actions,
                 const posix_spawnattr_t* attributes, Strings arguments, Strings environment) {
  return spawn_process("posix_spawnp", SymbolVersion::kDefault, pid, name, actions, attributes,
                       arguments, environment);
}

#ifdef __x86_64__
// These versions run a script without "#!" through the shell.
asm(".symver banyan_old_spawn, posix_spawn@GLIBC_2.2.5");
asm(".symver banyan_old_spawnp, posix_spawnp@GLIBC_2.2.5");

extern "C" int banyan_old_spawn(pid_t* pid, const char* path,
                                const posix_spawn_file_actions_t* actions,
                                const posix_spawnattr_t* attributes, Strings arguments,
                                Strings environment) {
  return spawn_process("posix_spawn", SymbolVersion::kHidden, pid, path, actions, attributes,
                       arguments, environment);
}

extern "C" int banyan_old_spawnp(pid_t* pid, const char* name,
                                 const posix_spawn_file_actions_t* actions,
                                 const posix_spawnattr_t* attributes, Strings arguments,
                                 Strings environment) {
  return spawn_process("posix_spawnp", SymbolVersion::kHidden, pid, name, actions, attributes,
                       arguments, environment);
}
#endif

int system(const char* command) { return run_shell_with_hook(command, BANYAN_FIND_NEXT(system)); }

FILE* popen(const char* command, const char* mode) {
  return run_shell_with_hook(
      command, [mode](const char* script) { return BANYAN_FIND_NEXT(popen)(script, mode); });
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name, cert-dcl50-cpp)

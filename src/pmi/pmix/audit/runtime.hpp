// What the audit module needs of libc: strings, system calls and the process's initial stack.
#pragma once

#include <link.h>
#include <linux/auxvec.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>

// For what every process writes. Each further page would cost each of them a page fault.
#define BANYAN_FIRST_PAGE [[gnu::section(".data.first")]]

namespace banyan::pmi::audit {

inline constexpr long kMaxPathSize = 4096;

// The module's constructor sets them.
BANYAN_FIRST_PAGE static char** initial_arguments = nullptr;
BANYAN_FIRST_PAGE static char** initial_environment = nullptr;

// Returns a negative errno value after a failure.
template <typename First, typename Second = long, typename Third = long>
long call_system(long number, First first, Second second = 0, Third third = 0, long fourth = 0) {
#ifdef __x86_64__
  register long fourth_register asm("r10") = fourth;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third), "r"(fourth_register)
               : "rcx", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  register long number_register asm("x8") = number;
  register long result asm("x0") = (long)first;
  register Second second_register asm("x1") = second;
  register Third third_register asm("x2") = third;
  register long fourth_register asm("x3") = fourth;
  asm volatile("svc 0"
               : "+r"(result)
               : "r"(number_register), "r"(second_register), "r"(third_register),
                 "r"(fourth_register)
               : "memory");
  return result;
#endif
}

// `target` has kMaxPathSize bytes.
inline bool read_link(const char* path, char* target) {
  const long size = call_system(SYS_readlinkat, long{AT_FDCWD}, path, target, kMaxPathSize - 1);
  if (size > 0) target[size] = 0;
  return size > 0;
}

// Returns the rest of `text`, or nullptr if it does not start with `prefix`.
inline const char* skip_prefix(const char* text, const char* prefix) {
  while (*prefix != 0) {
    if (*text++ != *prefix++) return nullptr;
  }
  return text;
}

inline bool is_equal(const char* text, const char* other) {
  const char* rest = skip_prefix(text, other);
  return rest != nullptr && *rest == 0;
}

inline const char* get_file_name(const char* path) {
  const char* name = path;
  for (; *path != 0; ++path) {
    if (*path == '/') name = path + 1;
  }
  return name;
}

// Copies forwards, up to `end` or the NUL. Returns the address of the copy's NUL.
inline char* copy_text(char* destination, const char* source, const char* end = nullptr) {
  while (source != end && *source != 0) *destination++ = *source++;
  *destination = 0;
  return destination;
}

// Returns 0 if `text` is null or does not start with a digit.
inline size_t parse_number(const char* text) {
  size_t number = 0;
  for (; text != nullptr && *text >= '0' && *text <= '9'; ++text) {
    number = (10 * number) + (*text - '0');
  }
  return number;
}

// `prefix` is NAME=. Returns the value, or nullptr.
inline char* find_variable(const char* prefix) {
  for (char** variable = initial_environment; *variable != nullptr; ++variable) {
    if (const char* value = skip_prefix(*variable, prefix)) return const_cast<char*>(value);
  }
  return nullptr;
}

// As getauxval.
inline uintptr_t get_auxiliary_value(uintptr_t type) {
  char** variable = initial_environment;
  while (*variable != nullptr) ++variable;
  while (*variable == nullptr) ++variable;  // the loader may have removed variables
  for (const auto* item = reinterpret_cast<Elf64_auxv_t*>(variable); item->a_type != AT_NULL;
       ++item) {
    if (item->a_type == type) return item->a_un.a_val;
  }
  return 0;
}

// The path that the process has passed to execve.
inline const char* get_executed_path() {
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  const auto* path = reinterpret_cast<const char*>(get_auxiliary_value(AT_EXECFN));
  return path == nullptr ? "" : path;
}

}  // namespace banyan::pmi::audit

// What the hook needs of libc: strings and system calls. These functions do not change errno, and a
// program cannot replace them.
#pragma once

#include <fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

namespace banyan::pmi::preload {

// Returns a negative errno value after a failure.
template <typename First, typename Second, typename Third>
long call_system(long number, First first, Second second, Third third) {
#ifdef __x86_64__
  asm volatile("syscall"
               : "+a"(number)
               : "D"(first), "S"(second), "d"(third)
               : "rcx", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  register long number_register asm("x8") = number;
  register long result asm("x0") = (long)first;
  register Second second_register asm("x1") = second;
  register Third third_register asm("x2") = third;
  asm volatile("svc 0"
               : "+r"(result)
               : "r"(number_register), "r"(second_register), "r"(third_register)
               : "memory");
  return result;
#endif
}

inline bool is_readable(const char* path) {
  return call_system(SYS_faccessat, long{AT_FDCWD}, path, long{R_OK}) == 0;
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

inline size_t get_length(const char* text) {
  size_t length = 0;
  while (text[length] != 0) ++length;
  return length;
}

// Returns the last occurrence of `pattern` in `text`, or nullptr.
inline const char* find_last(const char* text, const char* pattern) {
  const char* result = nullptr;
  for (; *text != 0; ++text) {
    if (skip_prefix(text, pattern) != nullptr) result = text;
  }
  return result;
}

// Copies forwards, up to `end` or the NUL. Returns the address of the copy's NUL.
inline char* copy_text(char* destination, const char* source, const char* end = nullptr) {
  while (source != end && *source != 0) *destination++ = *source++;
  *destination = 0;
  return destination;
}

// Returns the value of `variable`, which is NAME=VALUE, or nullptr if it has another name.
inline const char* get_value(const char* variable, const char* name) {
  const char* rest = skip_prefix(variable, name);
  return rest != nullptr && *rest == '=' ? rest + 1 : nullptr;
}

}  // namespace banyan::pmi::preload

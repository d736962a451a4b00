// Private definitions of the C++ runtime functions that standard containers call. The versions in
// libstdc++ throw, which would link its unwinder and the initializer of its exception pool.
//
// Only small bookkeeping is allocated with operator new. Buffers whose size the application chooses
// come from malloc, and their failure is reported as a status.
#include <cstdio>
#include <cstdlib>
#include <new>

namespace {

[[noreturn]] void abort_with_message(const char* message) {
  std::fprintf(stderr, "libbanyan: %s\n", message);
  std::abort();
}

}  // namespace

void* operator new(size_t size) {
  void* memory = std::malloc(size);
  if (memory == nullptr) abort_with_message("out of memory");
  return memory;
}

void* operator new[](size_t size) { return operator new(size); }
void operator delete(void* memory) noexcept { std::free(memory); }
void operator delete[](void* memory) noexcept { std::free(memory); }
void operator delete(void* memory, size_t /*size*/) noexcept { std::free(memory); }
void operator delete[](void* memory, size_t /*size*/) noexcept { std::free(memory); }

// NOLINTBEGIN: the names are those of libstdc++.
namespace std {

void __throw_bad_alloc() { abort_with_message("out of memory"); }
void __throw_bad_array_new_length() { abort_with_message("invalid array length"); }
void __throw_bad_function_call() { abort_with_message("call of an empty std::function"); }
void __throw_length_error(const char* message) { abort_with_message(message); }
void __throw_out_of_range_fmt(const char* format, ...) { abort_with_message(format); }

}  // namespace std
// NOLINTEND

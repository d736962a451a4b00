// With any audit module, the loader fixes the size of static thread-local storage before it has
// loaded the program's libraries. A library with more than its small reserve, such as jemalloc or
// TSan's runtime, then fails to load. No code of the program has run by then, so the module
// executes it again, with a larger reserve or without the module.
#pragma once

#include "pmi/pmix/audit/runtime.hpp"

namespace banyan::pmi::audit {

// Executes the program again, with `added_variable` unless it is null. Returns if that is
// impossible.
inline void restart_program(char* added_variable) {
  static char executable[kMaxPathSize];  // NOLINT(modernize-avoid-c-arrays)
  // If the loader itself was executed, it has removed its options from the arguments.
  if (get_auxiliary_value(AT_BASE) == 0 || !read_link("/proc/self/exe", executable)) return;
  size_t count = 0;
  while (initial_environment[count] != nullptr) ++count;
  auto** environment = static_cast<char**>(__builtin_alloca((count + 2) * sizeof(char*)));
  char** end = environment;
  for (size_t index = 0; index < count; ++index) {
    if (added_variable == nullptr || !is_equal(initial_environment[index], "GLIBC_TUNABLES=")) {
      *end++ = initial_environment[index];
    }
  }
  end[0] = added_variable;
  end[1] = nullptr;
  call_system(SYS_execve, &executable[0], initial_arguments, environment);
}

// Constant-initialized.
class StaticTlsReserve {
 public:
  // Takes the tunable of an earlier restart, which descendants do not inherit.
  void read_tunable() {
    char* value = find_variable("GLIBC_TUNABLES=");
    if (value == nullptr || *value == 0) return;
    const char* number = skip_prefix(value, kTunablePrefix);
    has_user_tunables_ = number == nullptr;
    if (has_user_tunables_) return;
    optional_size_ = parse_number(number);
    *value = 0;
  }

  // `path` is a library that the program loads at its start. Returns false if it may not fit.
  bool add_library(const char* path) {
    const long file = call_system(SYS_openat, long{AT_FDCWD}, path, long{O_RDONLY | O_CLOEXEC});
    if (file < 0) return true;
    constexpr size_t kMaxSegmentCount = 32;
    static Elf64_Ehdr header;
    static Elf64_Phdr segments[kMaxSegmentCount];  // NOLINT(modernize-avoid-c-arrays)
    call_system(SYS_pread64, file, &header, sizeof(header), 0);
    const long size = call_system(SYS_pread64, file, &segments[0], sizeof(segments),
                                  static_cast<long>(header.e_phoff));
    call_system(SYS_close, file);
    for (long index = 0; index < header.e_phnum && index < size / long{sizeof(Elf64_Phdr)};
         ++index) {
      if (segments[index].p_type != PT_TLS) continue;
      required_size_ += segments[index].p_memsz + segments[index].p_align;
      is_overaligned_ = is_overaligned_ || segments[index].p_align > kMaxAlignment;
    }
    return !is_overaligned_ && required_size_ <= kModuleReserveSize + optional_size_;
  }

  // Returns if no reserve can suffice, or the user has set tunables.
  void restart_with_larger_reserve() const {
    if (has_user_tunables_ || is_overaligned_) return;
    static char variable[128];  // NOLINT(modernize-avoid-c-arrays)
    char* end = copy_text(copy_text(variable, "GLIBC_TUNABLES="), kTunablePrefix);
    const size_t size = required_size_ + kSpareSize;
    size_t divisor = 1;
    while (size / divisor >= 10) divisor *= 10;
    for (; divisor != 0; divisor /= 10) *end++ = static_cast<char>('0' + (size / divisor % 10));
    restart_program(variable);
  }

 private:
  // The loader ignores the first tunable, which marks the value as ours.
  static constexpr const char* kTunablePrefix = "banyan.restart=1:glibc.rtld.optional_static_tls=";
  // What the loader adds for each audit module. This one uses none of it.
  static constexpr size_t kModuleReserveSize = 288;
  static constexpr size_t kSpareSize = 2048;  // for the libraries that have yet to be loaded
#ifdef __x86_64__
  static constexpr size_t kMaxAlignment = 64;  // that of the thread's descriptor
#else
  static constexpr size_t kMaxAlignment = 16;
#endif

  size_t optional_size_ = 512;  // the tunable's default
  size_t required_size_ = 0;
  bool is_overaligned_ = false;
  bool has_user_tunables_ = false;
};

}  // namespace banyan::pmi::audit

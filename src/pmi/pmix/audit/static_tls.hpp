// With any audit module, the loader fixes the size of static thread-local storage before it has
// loaded the program's libraries. A library with more than its small reserve, such as jemalloc or
// TSan's runtime, then fails to load. No code of the program has run by then, so the module
// executes it again, with a larger reserve or without the module.
#pragma once

#include <sys/stat.h>

#include "pmi/pmix/audit/runtime.hpp"

namespace banyan::pmi::audit {

inline bool is_same_file(const char* path, const char* other_path) {
  static struct stat status;
  static struct stat other_status;
  return call_system(SYS_newfstatat, long{AT_FDCWD}, path, &status) == 0 &&
         call_system(SYS_newfstatat, long{AT_FDCWD}, other_path, &other_status) == 0 &&
         status.st_dev == other_status.st_dev && status.st_ino == other_status.st_ino;
}

// Repeats the process's execve call, whose path gives the process its name. Returns if that path is
// neither `executable` nor a script.
inline void repeat_execution(const char* executable, char** environment) {
  const char* path = get_executed_path();
  if (is_same_file(path, executable)) {
    call_system(SYS_execve, path, initial_arguments, environment);
    return;
  }
  // The kernel has put the interpreter, and at most one option, before the script's path.
  for (int index = 0; index <= 2 && initial_arguments[index] != nullptr; ++index) {
    if (index > 0 && is_equal(initial_arguments[index], path)) {
      call_system(SYS_execve, path, initial_arguments + index, environment);
    }
  }
}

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
  repeat_execution(executable, environment);
  call_system(SYS_execve, &executable[0], initial_arguments, environment);
}

// Valgrind does not follow an execve call, so a restarted program would run without its checks.
inline bool is_valgrind_launcher() {
  return skip_prefix(get_file_name(get_executed_path()), "valgrind") != nullptr;
}

inline bool has_static_tls_flag(const link_map& library) {
  for (const Elf64_Dyn* item = library.l_ld; item != nullptr && item->d_tag != DT_NULL; ++item) {
    if (item->d_tag == DT_FLAGS) return (item->d_un.d_val & DF_STATIC_TLS) != 0;
  }
  return false;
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

  // The program loads `library` at its start. Returns false if it may not fit, or if it takes space
  // that dlopen would have without the module.
  bool add_library(const link_map& library) {
    // The vDSO has no file, and its name would be looked up in the working directory.
    if (skip_prefix(library.l_name, "linux-vdso") != nullptr) return true;
    const long file =
        call_system(SYS_openat, long{AT_FDCWD}, library.l_name, long{O_RDONLY | O_CLOEXEC});
    if (file < 0) return true;
    constexpr size_t kMaxSegmentCount = 32;
    Elf64_Ehdr header;
    Elf64_Phdr segments[kMaxSegmentCount];  // NOLINT(modernize-avoid-c-arrays)
    header.e_phoff = header.e_phnum = 0;
    call_system(SYS_pread64, file, &header, sizeof(header), 0);
    const long size = call_system(SYS_pread64, file, &segments[0], sizeof(segments),
                                  static_cast<long>(header.e_phoff));
    call_system(SYS_close, file);
    for (long index = 0; index < header.e_phnum && index < size / long{sizeof(Elf64_Phdr)};
         ++index) {
      if (segments[index].p_type != PT_TLS) continue;
      required_size_ += segments[index].p_memsz + segments[index].p_align;
      if (has_static_tls_flag(library)) static_size_ += (segments[index].p_memsz + 15) & ~15UL;
      is_overaligned_ = is_overaligned_ || segments[index].p_align > kMaxAlignment;
    }
    const size_t reserve_size = kModuleReserveSize + optional_size_;
    return !is_overaligned_ && required_size_ <= reserve_size &&
           static_size_ + kDefaultOptionalSize <= reserve_size;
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
  static constexpr size_t kDefaultOptionalSize = 512;  // the tunable's default
  static constexpr size_t kSpareSize = 2048;  // for the libraries that have yet to be loaded
#ifdef __x86_64__
  static constexpr size_t kMaxAlignment = 64;  // that of the thread's descriptor
#else
  static constexpr size_t kMaxAlignment = 16;
#endif

  size_t optional_size_ = kDefaultOptionalSize;
  size_t required_size_ = 0;  // of all libraries, because the executable may refer to their TLS
  size_t static_size_ = 0;    // of the libraries that always use static TLS
  bool is_overaligned_ = false;
  bool has_user_tunables_ = false;
};

}  // namespace banyan::pmi::audit

// The dynamic loader's audit module (LD_AUDIT) that selects banyan's own PMIx client. When the
// loader has found a libpmix.so.2 of release 4.2 or later, it loads the client in its place, and
// that libpmix as the client's dependency.
//
// Every dynamically linked process of a job loads the module, so it uses no library, not even libc.
#include <link.h>
#include <linux/auxvec.h>
#include <linux/fcntl.h>
#include <sys/syscall.h>

#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi {
namespace {

constexpr long kMaxPathSize = 4096;
constexpr int kFirstAbiVersion = 6;  // libpmix.so.2.6 is OpenPMIx 4.2

// NOLINTBEGIN(modernize-avoid-c-arrays): <array> needs the C++ library
char client_path[kMaxPathSize];
char original_path[2 * kMaxPathSize];
char link_target[kMaxPathSize];
// NOLINTEND(modernize-avoid-c-arrays)
char** initial_environment = nullptr;

// Returns a negative errno value after a failure.
long call_with_path(long number, const char* path, long third, long fourth) {
#if defined(__x86_64__)
  register long fourth_register asm("r10") = fourth;
  asm volatile("syscall"
               : "+a"(number)
               : "D"(long{AT_FDCWD}), "S"(path), "d"(third), "r"(fourth_register)
               : "rcx", "r11", "memory");
  return number;
#elif defined(__aarch64__)
  register long number_register asm("x8") = number;
  register long result asm("x0") = AT_FDCWD;
  register const char* path_register asm("x1") = path;
  register long third_register asm("x2") = third;
  register long fourth_register asm("x3") = fourth;
  asm volatile("svc 0"
               : "+r"(result)
               : "r"(number_register), "r"(path_register), "r"(third_register), "r"(fourth_register)
               : "memory");
  return result;
#endif
}

// Returns the rest of `text`, or nullptr if it does not start with `prefix`.
const char* skip_prefix(const char* text, const char* prefix) {
  while (*prefix != 0) {
    if (*text++ != *prefix++) return nullptr;
  }
  return text;
}

bool is_equal(const char* text, const char* other) {
  const char* rest = skip_prefix(text, other);
  return rest != nullptr && *rest == 0;
}

const char* get_file_name(const char* path) {
  const char* name = path;
  for (; *path != 0; ++path) {
    if (*path == '/') name = path + 1;
  }
  return name;
}

// Copies forwards, up to `end` or the NUL. Returns the address of the copy's NUL.
char* copy_text(char* destination, const char* source, const char* end = nullptr) {
  while (source != end && *source != 0) *destination++ = *source++;
  *destination = 0;
  return destination;
}

struct AuditEntry {
  char* start = nullptr;  // null: LD_AUDIT lacks this module
  const char* suffix = nullptr;
  const char* end = nullptr;
};

AuditEntry find_own_entry() {
  for (char** variable = initial_environment; *variable != nullptr; ++variable) {
    char* start = const_cast<char*>(skip_prefix(*variable, "LD_AUDIT="));
    for (char* text = start; text != nullptr && *text != 0; ++text) {
      if (*text == ':') start = text + 1;
      if (const char* end = skip_prefix(text, kAuditEntrySuffix)) return {start, text, end};
    }
  }
  return {};
}

// Go programs make system calls without imports. Their note's name is "Go".
bool is_go_program(const link_map& program) {
  char** variable = initial_environment;
  while (*variable != nullptr) ++variable;
  while (*variable == nullptr) ++variable;  // the loader may have removed variables
  const Elf64_Phdr* headers = nullptr;
  size_t header_count = 0;
  // NOLINTBEGIN(performance-no-int-to-ptr)
  for (const auto* item = reinterpret_cast<Elf64_auxv_t*>(variable); item->a_type != AT_NULL;
       ++item) {
    if (item->a_type == AT_PHDR) headers = reinterpret_cast<const Elf64_Phdr*>(item->a_un.a_val);
    if (item->a_type == AT_PHNUM) header_count = item->a_un.a_val;
  }
  for (size_t index = 0; headers != nullptr && index < header_count; ++index) {
    if (headers[index].p_type != PT_NOTE || headers[index].p_align != 4) continue;
    const char* notes = reinterpret_cast<const char*>(program.l_addr + headers[index].p_vaddr);
    for (size_t offset = 0; offset + sizeof(Elf64_Nhdr) < headers[index].p_memsz;) {
      const auto& note = *reinterpret_cast<const Elf64_Nhdr*>(notes + offset);
      if (is_equal(notes + offset + sizeof(note), "Go")) return true;
      offset += sizeof(note) + ((note.n_namesz + 3UL) & ~3UL) + ((note.n_descsz + 3UL) & ~3UL);
    }
  }
  // NOLINTEND(performance-no-int-to-ptr)
  return false;
}

// Interpreters, which import dlopen, have the same functions only to offer them to their scripts.
bool imports_container_calls(const link_map& program) {
  const Elf64_Sym* symbols = nullptr;
  const char* names = nullptr;
  uint32_t symbol_count = 0;
  // NOLINTBEGIN(performance-no-int-to-ptr)
  for (const Elf64_Dyn* item = program.l_ld; item != nullptr && item->d_tag != DT_NULL; ++item) {
    // The loader relocates these addresses unless the section is read-only.
    const Elf64_Addr value = item->d_un.d_ptr;
    const Elf64_Addr address = value < program.l_addr ? program.l_addr + value : value;
    if (item->d_tag == DT_SYMTAB) symbols = reinterpret_cast<const Elf64_Sym*>(address);
    if (item->d_tag == DT_STRTAB) names = reinterpret_cast<const char*>(address);
    // The second word of either hash table bounds the indexes of the imports.
    if (item->d_tag == DT_GNU_HASH || item->d_tag == DT_HASH) {
      symbol_count = reinterpret_cast<const uint32_t*>(address)[1];
    }
  }
  // NOLINTEND(performance-no-int-to-ptr)
  bool has_call = false;
  for (uint32_t index = 1; symbols != nullptr && names != nullptr && index < symbol_count;
       ++index) {
    const char* name = names + symbols[index].st_name;
    if (is_equal(name, "dlopen")) return false;
    has_call = has_call || is_equal(name, "chroot") || is_equal(name, "mount") ||
               is_equal(name, "pivot_root") || is_equal(name, "setns");
  }
  return has_call;
}

// The loader prints an error for each program that cannot open the module. So a program that can
// start a container does not pass it on, and its descendants use libpmix's client.
void hide_module_from_containers(const link_map& program) {
  const AuditEntry entry = find_own_entry();
  if (entry.start == nullptr || (!imports_container_calls(program) && !is_go_program(program))) {
    return;
  }
  const bool is_first = entry.start[-1] != ':';
  copy_text(is_first ? entry.start : entry.start - 1,
            is_first && *entry.end == ':' ? entry.end + 1 : entry.end);
}

// If `path` is a link to a libpmix that the client may wrap, stores that library's path.
bool find_original_library(const char* path) {
  const char* name = get_file_name(path);
  if (!is_equal(name, "libpmix.so.2") || name - path >= kMaxPathSize) return false;
  const long size =
      call_with_path(SYS_readlinkat, path, reinterpret_cast<long>(link_target), kMaxPathSize - 1);
  if (size <= 0) return false;
  link_target[size] = 0;
  int abi_version = 0;
  const char* digit = skip_prefix(get_file_name(link_target), "libpmix.so.2.");
  for (; digit != nullptr && *digit >= '0' && *digit <= '9'; ++digit) {
    abi_version = (10 * abi_version) + (*digit - '0');
  }
  copy_text(copy_text(original_path, path, link_target[0] == '/' ? path : name), link_target);
  constexpr long kReadPermission = 4;
  return abi_version >= kFirstAbiVersion &&
         call_with_path(SYS_faccessat, original_path, kReadPermission, 0) == 0 &&
         call_with_path(SYS_faccessat, client_path, kReadPermission, 0) == 0;
}

[[gnu::constructor]] void initialize_module(int /*count*/, char** /*arguments*/,
                                            char** environment) {
  initial_environment = environment;
  const AuditEntry entry = find_own_entry();
  // The loader ignores entries of more than 255 bytes, so the directory fits.
  if (entry.start == nullptr || entry.end - entry.start > kMaxPathSize / 2) return;
  copy_text(copy_text(client_path, entry.start, entry.suffix), kClientLibrarySuffix);
}

}  // namespace
}  // namespace banyan::pmi

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, readability-non-const-parameter)
// Before version 2 of the interface, in glibc 2.35, any module slows every call between libraries.
// A result of 0 unloads the module without a message.
extern "C" unsigned la_version(unsigned version) {
  return version >= 2 && banyan::pmi::client_path[0] != 0 ? 2 : 0;
}

extern "C" unsigned la_objopen(link_map* object, Lmid_t name_space, uintptr_t* /*cookie*/) {
  if (name_space == LM_ID_BASE && object->l_prev == nullptr) {
    banyan::pmi::hide_module_from_containers(*object);
  }
  return 0;
}

extern "C" char* la_objsearch(const char* name, uintptr_t* /*cookie*/, unsigned origin) {
  using namespace banyan::pmi;
  if (origin == LA_SER_ORIG) {
    return is_equal(name, kOriginalLibraryName) ? original_path : const_cast<char*>(name);
  }
  return find_original_library(name) ? client_path : const_cast<char*>(name);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name, readability-non-const-parameter)

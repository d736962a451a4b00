// The dynamic loader's audit module (LD_AUDIT) that selects banyan's own PMIx client. When the
// loader has found a libpmix.so.2 of release 4.2 or later, it loads the client in its place, and
// that libpmix as the client's dependency. Such a program then skips plugins that it cannot use.
//
// Every dynamically linked process of a job loads the module, so it uses no library, not even libc.
#include "pmi/pmix/audit/container_runtimes.hpp"
#include "pmi/pmix/audit/static_tls.hpp"
#include "pmi/pmix/audit/unusable_plugins.hpp"
#include "pmi/pmix/client_files.hpp"

namespace banyan::pmi::audit {
namespace {

constexpr size_t kFirstAbiVersion = 6;  // libpmix.so.2.6 is OpenPMIx 4.2
constexpr int kMaxLinkCount = 8;
constexpr long kMaxEntrySize = 255;  // the loader ignores a longer entry of LD_AUDIT

// NOLINTBEGIN(modernize-avoid-c-arrays): <array> needs the C++ library
BANYAN_FIRST_PAGE char client_path[kMaxEntrySize + 32];
char original_path[2 * kMaxPathSize];
char link_target[kMaxPathSize];
// NOLINTEND(modernize-avoid-c-arrays)
StaticTlsReserve tls_reserve;
BANYAN_FIRST_PAGE bool is_loading_program = false;
BANYAN_FIRST_PAGE bool is_loading_client = false;
BANYAN_FIRST_PAGE char* replaced_name = nullptr;  // of the client's link_map

struct AuditEntry {
  char* start = nullptr;  // null: LD_AUDIT lacks this module
  const char* suffix = nullptr;
  const char* end = nullptr;
};

AuditEntry find_own_entry() {
  char* start = find_variable("LD_AUDIT=");
  for (char* text = start; text != nullptr && *text != 0; ++text) {
    if (*text == ':') start = text + 1;
    if (const char* end = skip_prefix(text, kAuditEntrySuffix)) return {start, text, end};
  }
  return {};
}

// Programs that this process executes then use libpmix's client.
void remove_own_entry() {
  for (AuditEntry entry = find_own_entry(); entry.start != nullptr; entry = find_own_entry()) {
    const bool is_first = entry.start[-1] != ':';
    copy_text(is_first ? entry.start : entry.start - 1,
              is_first && *entry.end == ':' ? entry.end + 1 : entry.end);
  }
}

// Each restart has a larger reserve or lacks the module, so they cannot repeat for ever.
void reserve_static_tls(const link_map& library) {
  if (tls_reserve.add_library(library)) return;
  if (find_own_entry().start != nullptr) tls_reserve.restart_with_larger_reserve();
  remove_own_entry();
  restart_program(nullptr);
}

// If `path` is a link to a libpmix that the client may wrap, stores that library's path.
bool find_original_library(const char* path) {
  const char* name = get_file_name(path);
  if (name == path || !is_equal(name, "libpmix.so.2") || name - path >= kMaxPathSize) return false;
  copy_text(original_path, path);
  for (int count = 0; count < kMaxLinkCount && read_link(original_path, link_target); ++count) {
    const long offset = link_target[0] == '/' ? 0 : get_file_name(original_path) - original_path;
    if (offset >= kMaxPathSize) return false;
    copy_text(original_path + offset, link_target);
  }
  if (parse_number(skip_prefix(get_file_name(original_path), "libpmix.so.2.")) < kFirstAbiVersion) {
    return false;
  }
  constexpr long kReadPermission = 4;
  return call_system(SYS_faccessat, long{AT_FDCWD}, &original_path[0], kReadPermission) == 0 &&
         call_system(SYS_faccessat, long{AT_FDCWD}, &client_path[0], kReadPermission) == 0;
}

[[gnu::constructor]] void initialize_module(int /*count*/, char** arguments, char** environment) {
  initial_arguments = arguments;
  initial_environment = environment;
  const AuditEntry entry = find_own_entry();
  if (entry.start == nullptr || entry.end - entry.start > kMaxEntrySize) return;
  copy_text(copy_text(client_path, entry.start, entry.suffix), kClientLibrarySuffix);
  tls_reserve.read_tunable();
}

}  // namespace
}  // namespace banyan::pmi::audit

using namespace banyan::pmi::audit;

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name, readability-non-const-parameter)
#pragma GCC visibility push(default)

// A result of 0 unloads the module without a message. ldd lists the program's own libraries.
extern "C" unsigned la_version(unsigned version) {
  if (client_path[0] == 0 || find_variable("LD_TRACE_LOADED_OBJECTS=") != nullptr) return 0;
  if (version >= 2) return 2;
  // Before that version of the interface, in glibc 2.35, a module slows every call between
  // libraries.
  remove_own_entry();
  restart_program(nullptr);
  return 0;
}

extern "C" char* la_objsearch(const char* name, uintptr_t* /*cookie*/, unsigned /*origin*/) {
  is_loading_client = find_original_library(name);
  if (is_loading_client) return client_path;
  if (replaced_name != nullptr) {
    if (is_unusable_component(get_file_name(name))) return client_path;
    if (is_unneeded_hwloc_plugin(get_file_name(name))) return nullptr;
  }
  return is_equal(name, banyan::pmi::kOriginalLibraryName) ? original_path
                                                           : const_cast<char*>(name);
}

extern "C" unsigned la_objopen(link_map* object, Lmid_t name_space, uintptr_t* cookie) {
  *cookie = 0;
  // The loader keeps the name that it searched for, so a debugger would read the wrong file.
  if (is_loading_client && replaced_name == nullptr) {
    replaced_name = object->l_name;
    object->l_name = client_path;
    *cookie = reinterpret_cast<uintptr_t>(object);
  }
  is_loading_client = false;
  if (name_space != LM_ID_BASE) return 0;
  if (object->l_prev == nullptr) {
    is_loading_program = true;
    // The loader prints an error for each program that cannot open the module.
    if (imports_container_calls(*object) || is_go_program()) remove_own_entry();
    if (is_valgrind_launcher()) remove_own_entry();
  } else if (is_loading_program) {
    reserve_static_tls(*object);
  }
  return 0;
}

// The loader frees the name after a failed dlopen.
extern "C" unsigned la_objclose(uintptr_t* cookie) {
  auto* object = reinterpret_cast<link_map*>(*cookie);  // NOLINT(performance-no-int-to-ptr)
  if (object == nullptr || object->l_name != client_path) return 0;
  object->l_name = replaced_name;
  replaced_name = nullptr;
  return 0;
}

extern "C" void la_activity(uintptr_t* /*cookie*/, unsigned activity) {
  if (activity == LA_ACT_CONSISTENT) is_loading_program = false;
}

#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name, readability-non-const-parameter)

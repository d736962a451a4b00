// The hook is the library that banyan appends to a rank's LD_PRELOAD. When a process loads a shared
// libpmix, the hook loads banyan's PMIx client, which installs itself in that library.
//
// Every dynamically linked process of a job loads the hook. So it has no dependency, no
// thread-local storage and no symbol of PMIx, and it allocates no memory.
#include <dlfcn.h>
#include <sys/auxv.h>

#include "pmi/pmix/preload/libraries.hpp"

// The _init function of every library calls this one if a library defines it. By then the loader
// has relocated all libraries of that dlopen call, and has initialized none that depends on the
// caller. NOLINTNEXTLINE(readability-identifier-naming): the name is glibc's
extern "C" [[gnu::visibility("default")]] void __gmon_start__();

namespace banyan::pmi::preload {
namespace {

// Tools that bundle libraries rename it to libpmix-HASH.so.2.
bool is_libpmix(const link_map& library) {
  const LoadedLibrary tables(library);
  return skip_prefix(tables.get_soname(), "libpmix") != nullptr &&
         tables.find_symbol("PMIx_Init") != nullptr;
}

// The program keeps libpmix's client if its glibc is too old for banyan's.
void install_client(const link_map& libpmix) {
  const HookPath hook = get_hook_path();
  auto* const open_library = BANYAN_FIND_IN_LIBC(dlopen);
  if (hook.directory_end == nullptr || open_library == nullptr) return;
  auto* path = static_cast<char*>(__builtin_alloca(hook.get_path_size(kClientLibrarySuffix)));
  hook.write_path(path, kClientLibrarySuffix);
  // In glibc a handle is the library's link_map.
  if (const auto* client = static_cast<const link_map*>(open_library(path, RTLD_LAZY))) {
    auto* const install = find_function<void(const link_map*)>(client, kClientInstallerName);
    if (install != nullptr) install(&libpmix);
  } else {
    BANYAN_FIND_IN_LIBC(dlerror)();
  }
}

void check_library(const link_map* library) {
  if (library != nullptr && is_libpmix(*library)) install_client(*library);
}

// A program that is linked with -pg defines __gmon_start__ itself, and needs only the call from its
// own _init. Later libraries then get the hook's definition, and the initial ones are checked here.
[[gnu::constructor]] void handle_profiled_program() {
  const link_map* program = get_program();
  if (program == nullptr || LoadedLibrary(*program).find_symbol("__gmon_start__") == nullptr) {
    return;
  }
  auto* const iterate_libraries = BANYAN_FIND_IN_LIBC(dl_iterate_phdr);
  iterate_libraries(
      [](dl_phdr_info* executable, size_t, void*) {
        LibraryWriter(*executable, BANYAN_FIND_IN_LIBC(getauxval)(AT_PAGESZ))
            .redirect_symbol(*LoadedLibrary(*executable).find_symbol("__gmon_start__"),
                             reinterpret_cast<void*>(&__gmon_start__));
        return 1;
      },
      nullptr);
  for (const link_map* library = program; library != nullptr; library = library->l_next) {
    check_library(library);
  }
}

}  // namespace
}  // namespace banyan::pmi::preload

void __gmon_start__() {
  using namespace banyan::pmi::preload;
  check_library(find_library_at(__builtin_return_address(0)));
}

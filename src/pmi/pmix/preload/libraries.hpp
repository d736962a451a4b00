// The hook's view of the process's libraries. It does not call dlsym, which allocates memory,
// clears dlerror and must not be called after vfork.
#pragma once

#include "pmi/pmix/client_files.hpp"
#include "pmi/pmix/preload/libc_functions.hpp"

// The hook loads without it, as it does in a program without libc.
#pragma weak environ

namespace banyan::pmi::preload {

inline const link_map* find_library_at(const void* code_address) {
  const link_map* result = nullptr;
  for (const link_map* library = get_program(); library != nullptr; library = library->l_next) {
    if (library->l_addr <= reinterpret_cast<uintptr_t>(code_address) &&
        (result == nullptr || library->l_addr > result->l_addr)) {
      result = library;
    }
  }
  return result;
}

inline const link_map* find_hook() {
  const link_map* library = get_program();
  while (library != nullptr && library->l_ld != _DYNAMIC) library = library->l_next;
  return library;
}

// Returns the first definition of `name` in `library` and its successors, or nullptr.
template <typename Function>
Function* find_function(const link_map* library, const char* name,
                        SymbolVersion version = SymbolVersion::kDefault) {
  for (; library != nullptr; library = library->l_next) {
    if (void* function = LoadedLibrary(*library).find_function(name, version)) {
      return reinterpret_cast<Function*>(function);
    }
  }
  return nullptr;
}

#define BANYAN_FIND_NEXT(name) find_function<decltype(name)>(find_hook()->l_next, #name)

// Precedes the path in an entry of LD_PRELOAD that the process's caller had not set.
inline constexpr const char* kRestoredEntryPrefix = "/./.";

// The path of the hook's file, which starts with PREFIX/lib/banyan.
struct HookPath {
  // Writes that directory and `suffix`. Returns the address of the NUL.
  char* write_path(char* destination, const char* suffix) const {
    return copy_text(copy_text(destination, path, directory_end), suffix);
  }
  size_t get_path_size(const char* suffix) const {
    return directory_end - path + get_length(suffix) + 1;
  }

  const char* path = "";
  const char* directory_end = nullptr;  // null: the file is not part of an installation
  bool is_restored = false;             // the loader's path has kRestoredEntryPrefix before `path`
};

inline HookPath get_hook_path() {
  const link_map* hook = find_hook();
  if (hook == nullptr) return {};
  const char* unprefixed_path = skip_prefix(hook->l_name, kRestoredEntryPrefix);
  const char* path = unprefixed_path == nullptr ? hook->l_name : unprefixed_path;
  return {path, find_last(path, kHookDirectorySuffix), unprefixed_path != nullptr};
}

}  // namespace banyan::pmi::preload

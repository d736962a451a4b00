// The hook's view of the process's libraries. It does not call dlsym, which allocates memory,
// clears dlerror and must not be called after vfork.
#pragma once

#include "pmi/pmix/client_files.hpp"
#include "pmi/pmix/preload/loaded_library.hpp"

// The hook loads without these, as it does in a program without libc.
#pragma weak _r_debug
#pragma weak environ

namespace banyan::pmi::preload {

// The first element of the loader's list is the program. Its initial libraries follow in the order
// of the symbol search, and are never removed.
inline const link_map* get_program() { return &_r_debug == nullptr ? nullptr : _r_debug.r_map; }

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
Function* find_function(const link_map* library, const char* name) {
  for (; library != nullptr; library = library->l_next) {
    if (void* function = LoadedLibrary(*library).find_function(name)) {
      return reinterpret_cast<Function*>(function);
    }
  }
  return nullptr;
}

#define BANYAN_FIND_FUNCTION(name) find_function<decltype(name)>(get_program(), #name)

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
};

inline HookPath get_hook_path() {
  const link_map* hook = find_hook();
  if (hook == nullptr) return {};
  return {hook->l_name, find_last(hook->l_name, kHookDirectorySuffix)};
}

}  // namespace banyan::pmi::preload

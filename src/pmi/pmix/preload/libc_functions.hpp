// libc's own functions, for the code that runs in libpmix's _init. A preloaded tool may wrap them,
// and its constructor has not run by then.
#pragma once

#include "pmi/pmix/preload/loaded_library.hpp"

// The hook loads without it, as it does in a program without libc.
#pragma weak _r_debug

namespace banyan::pmi::preload {

// The first element of the loader's list is the program. Its initial libraries follow in the order
// of the symbol search, and are never removed.
inline const link_map* get_program() { return &_r_debug == nullptr ? nullptr : _r_debug.r_map; }

// Returns nullptr if libc lacks `name`. Before glibc 2.34, dlopen is in libdl.
inline void* find_libc_function(const char* name) {
  for (const link_map* library = get_program(); library != nullptr; library = library->l_next) {
    const LoadedLibrary tables(*library);
    const char* soname = tables.get_soname();
    if (!is_equal(soname, "libc.so.6") && !is_equal(soname, "libdl.so.2")) continue;
    if (void* function = tables.find_function(name)) return function;
  }
  return nullptr;
}

}  // namespace banyan::pmi::preload

#define BANYAN_FIND_IN_LIBC(name) \
  reinterpret_cast<decltype(&::name)>(::banyan::pmi::preload::find_libc_function(#name))

#pragma once

#include <link.h>

#include <optional>
#include <span>
#include <string_view>

namespace banyan::pmi {

// Returns the first loaded library whose file name starts with `prefix`.
std::optional<dl_phdr_info> find_loaded_library(std::string_view prefix);

// Returns the library that has a segment at `address`.
std::optional<dl_phdr_info> find_library_at(const void* address);

// The calls of the function `symbol_name` that `library` imports go to `replacement` from now on.
// No other library is affected.
void redirect_import(const dl_phdr_info& library, std::string_view symbol_name, void* replacement);

struct Replacement {
  std::string_view name;
  void* original = nullptr;
  void* function = nullptr;
};

// Replaces the address of each original function in all relocations that the loader has applied.
// `replacements` is sorted by that address.
void replace_bound_functions(std::span<const Replacement> replacements);

}  // namespace banyan::pmi

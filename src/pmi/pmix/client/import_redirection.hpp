#pragma once

#include <link.h>

#include <optional>
#include <string_view>

namespace banyan::pmi {

// Returns the first loaded library whose file name starts with `prefix`.
std::optional<dl_phdr_info> find_loaded_library(std::string_view prefix);

// The calls of the function `symbol_name` that `library` imports go to `replacement` from now on.
// No other library is affected.
void redirect_import(const dl_phdr_info& library, std::string_view symbol_name, void* replacement);

}  // namespace banyan::pmi

#pragma once

#include <fmt/format.h>

#include <cstdio>
#include <utility>

namespace banyan::cli {

// Writes to stderr. Unlike fmt::print, it ignores a write error, which must not replace the
// command's exit status.
template <typename... Arguments>
void print_diagnostic(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  const std::string text = fmt::format(format, std::forward<Arguments>(arguments)...);
  std::fwrite(text.data(), 1, text.size(), stderr);
}

}  // namespace banyan::cli

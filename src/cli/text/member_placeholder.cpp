#include "cli/text/member_placeholder.hpp"

#include <charconv>

#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

constexpr std::string_view kOpening = "{member";

// Returns the first placeholder as a part of `text`, or an empty string.
std::string_view find_placeholder(std::string_view text) {
  for (size_t offset = 0; (offset = text.find(kOpening, offset)) != std::string_view::npos;
       ++offset) {
    if (text.substr(0, offset).ends_with('$')) continue;
    const std::string_view rest = text.substr(offset + kOpening.size());
    const size_t end = rest.find_first_of("} ");  // "{member: 1}" is JSON or Python
    if (end == std::string_view::npos || rest[end] != '}') continue;
    if (end == 0 || rest.starts_with(':')) return text.substr(offset, kOpening.size() + end + 1);
  }
  return {};
}

uint8_t parse_width(std::string_view placeholder) {
  std::string_view text = placeholder.substr(kOpening.size() + 1);
  if (text.empty()) return 0;
  text.remove_suffix(text.ends_with("d}") ? 2 : 1);
  uint8_t width = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), width);
  if (error != std::errc{} || end != text.end()) {
    throw UsageError("{:?} is not {{member}} or {{member:WIDTH}}, such as {{member:03}}",
                     placeholder);
  }
  return width;
}

}  // namespace

bool has_member_placeholder(std::string_view text) { return !find_placeholder(text).empty(); }

std::string expand_member_index(std::string_view text, uint32_t member_index) {
  std::string result;
  for (std::string_view placeholder; !(placeholder = find_placeholder(text)).empty();) {
    result.append(text.begin(), placeholder.begin());
    result += fmt::format("{:0{}}", member_index, parse_width(placeholder));
    text = {placeholder.end(), text.end()};
  }
  return result += text;
}

}  // namespace banyan::cli

#include "core/base/placeholders.hpp"

#include <algorithm>
#include <charconv>

namespace banyan {

std::string expand_placeholders(std::string_view text,
                                const std::function<std::optional<std::string>(char)>& get_value) {
  constexpr size_t kMaxWidthDigitCount = 2;
  std::string result;
  for (size_t offset = 0; (offset = text.find('%')) != std::string_view::npos;) {
    const std::string_view digits = text.substr(offset + 1, kMaxWidthDigitCount);
    size_t width = 0;
    const char* letter = std::from_chars(digits.begin(), digits.end(), width).ptr;
    if (letter == text.end()) break;
    const auto end = static_cast<size_t>(letter - text.begin()) + 1;
    if (const auto value = get_value(*letter)) {
      result += text.substr(0, offset);
      result.append(width - std::min(width, value->size()), '0') += *value;
    } else {
      result += text.substr(0, end);
    }
    text.remove_prefix(end);
  }
  return result += text;
}

std::string escape_placeholders(std::string_view text) {
  std::string result;
  for (const char character : text) result.append(character == '%' ? 2 : 1, character);
  return result;
}

}  // namespace banyan

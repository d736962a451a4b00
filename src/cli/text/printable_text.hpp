#pragma once

#include <string>

namespace banyan::cli {

// Replaces each control character of ASCII, and of C1 in UTF-8, by a space. A user's text then
// cannot add a line to a table, or send a command to a terminal.
inline std::string replace_control_characters(std::string text) {
  for (size_t index = 0; index < text.size(); ++index) {
    const auto byte = static_cast<unsigned char>(text[index]);
    // text[text.size()] is 0.
    const bool is_c1 = byte == 0xc2 && (static_cast<unsigned char>(text[index + 1]) & 0xe0) == 0x80;
    if (is_c1 || byte < ' ' || byte == 0x7f) text.replace(index, is_c1 ? 2 : 1, 1, ' ');
  }
  return text;
}

}  // namespace banyan::cli

#include "pmi/pmi1/pmi1_request.hpp"

#include <algorithm>
#include <span>

namespace banyan::pmi {
namespace {

size_t get_word_size(std::string_view text) {
  size_t size = 0;
  while (size < text.size() && text[size] != ' ' && text[size] != '\t') {
    size += text[size] == '\\' ? 2 : 1;
  }
  return std::min(size, text.size());
}

}  // namespace

Pmi1Request::Pmi1Request(std::string_view line) {
  while (!line.empty() && field_count_ < fields_.size()) {
    const bool is_service = line.starts_with("service=") && find_field("cmd");
    const bool is_last = is_service || line.starts_with("message=") ||
                         (line.starts_with("value=") && find_field("kvsname") && find_field("key"));
    std::string_view word = is_last ? line : line.substr(0, get_word_size(line));
    if (is_service && find_field("cmd") == "publish_name" && !find_field("port")) {
      word = line.substr(0, line.rfind(" port="));
    }
    if (const size_t separator = word.find('='); separator != std::string_view::npos) {
      fields_[field_count_++] = {word.substr(0, separator), word.substr(separator + 1)};
    }
    line.remove_prefix(std::min(word.size() + 1, line.size()));
  }
}

std::optional<std::string_view> Pmi1Request::find_field(std::string_view name) const {
  for (const Field& field : std::span(fields_).first(field_count_)) {
    if (field.name == name) return field.value;
  }
  return std::nullopt;
}

}  // namespace banyan::pmi

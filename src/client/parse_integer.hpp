#pragma once

#include <charconv>
#include <cstdlib>
#include <optional>
#include <string_view>

namespace banyan::client {

template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text) {
  Integer value = 0;
  if (std::from_chars(text.begin(), text.end(), value).ec != std::errc{}) return std::nullopt;
  return value;
}

// Reads the environment variable `name`.
template <typename Integer>
std::optional<Integer> parse_variable(const char* name) {
  const char* text = std::getenv(name);
  return text == nullptr ? std::nullopt : parse_integer<Integer>(text);
}

}  // namespace banyan::client

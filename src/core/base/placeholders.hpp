#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace banyan {

// Replaces each %L or %WL in `text` by get_value(L), padded with zeros to the width W, which is one
// or two digits. A placeholder without a value stays as it is.
std::string expand_placeholders(
    std::string_view text, const std::function<std::optional<std::string>(char letter)>& get_value);

// Doubles each %.
std::string escape_placeholders(std::string_view text);

}  // namespace banyan

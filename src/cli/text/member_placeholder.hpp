// The placeholders {member} and {member:W} of an ensemble. ${member} is a shell variable instead.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace banyan::cli {

bool has_member_placeholder(std::string_view text);

// Pads member_index with zeros to the width W, which a "d" may follow as in Python. Throws
// UsageError for any other W.
std::string expand_member_index(std::string_view text, uint32_t member_index);

}  // namespace banyan::cli

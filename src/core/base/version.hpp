#pragma once

#include <string_view>

namespace banyan {

// The release, which a root and its clients must share. Tests link another definition.
std::string_view get_version();

}  // namespace banyan

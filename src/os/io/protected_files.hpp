#pragma once

#include <optional>
#include <string>

namespace banyan::os {

// If `path` is the tree file of any resident tree, or its current or previous
// event log, returns a description such as "the tree file PATH". Blocks.
std::optional<std::string> describe_protected_file(const std::string& path);

}  // namespace banyan::os

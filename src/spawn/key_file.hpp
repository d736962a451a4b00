#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

namespace banyan::spawn {

inline constexpr size_t kMinKeyFileSize = 16;
inline constexpr size_t kMaxKeyFileSize = 4096;

// Returns the file's contents without trailing line endings; net::Network derives the TLS key from
// them. Throws std::runtime_error, naming the path and the cause, if the file is unreadable,
// accessible to group or others, too short or too long.
std::vector<uint8_t> read_key_file(const std::string& path);

}  // namespace banyan::spawn

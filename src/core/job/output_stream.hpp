#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

namespace banyan {

// Unscoped because the values index arrays.
enum OutputStream : uint8_t { kStdout, kStderr };

inline constexpr size_t kOutputStreamCount = 2;

constexpr std::string_view get_stream_name(OutputStream stream) {
  return stream == kStdout ? "stdout" : "stderr";
}

// Follows the names of the files that nodes write, so that earlier attempts keep theirs.
inline std::string get_retry_suffix(uint32_t retry_count) {
  return retry_count == 0 ? "" : ".retry" + std::to_string(retry_count);
}

}  // namespace banyan

#pragma once

#include <cstddef>
#include <cstdint>
#include <string_view>

namespace banyan {

// Unscoped because the values index arrays.
enum OutputStream : uint8_t { kStdout, kStderr };

inline constexpr size_t kOutputStreamCount = 2;

constexpr std::string_view get_stream_name(OutputStream stream) {
  return stream == kStdout ? "stdout" : "stderr";
}

}  // namespace banyan

// LZ4 for the data that travels between machines.
#pragma once

#include <optional>

#include "wire/bytes.hpp"

namespace banyan {

// Returns nullopt if `bytes` is small or would shrink by less than a third.
std::optional<Bytes> compress_bytes(ByteSpan bytes);
// Returns nullopt unless `bytes` decompresses to exactly `size` bytes.
std::optional<Bytes> decompress_bytes(ByteSpan bytes, size_t size);
// The same, for `bytes` that are compressed only if they differ from `size`.
inline std::optional<Bytes> restore_bytes(const Bytes& bytes, size_t size) {
  return bytes.size() == size ? bytes : decompress_bytes(bytes.get_span(), size);
}

}  // namespace banyan

// LZ4 for the data that travels between machines.
#pragma once

#include <optional>

#include "wire/bytes.hpp"

namespace banyan {

// Returns nullopt if `bytes` is small or would shrink by less than a third.
std::optional<Bytes> compress_bytes(ByteSpan bytes);
// Returns nullopt unless `bytes` decompresses to exactly `size` bytes.
std::optional<Bytes> decompress_bytes(ByteSpan bytes, size_t size);

}  // namespace banyan

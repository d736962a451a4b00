#include "core/base/compression.hpp"

#include <lz4.h>

#include "wire/frame.hpp"

namespace banyan {
namespace {

constexpr size_t kMinCompressedInputSize = 1024;

}  // namespace

std::optional<Bytes> compress_bytes(ByteSpan bytes) {
  if (bytes.size() < kMinCompressedInputSize || bytes.size() > kMaxFrameSize) return std::nullopt;
  const size_t capacity = bytes.size() / 3 * 2;
  int size = 0;
  const Bytes buffer = Bytes::create(capacity, [&](uint8_t* output) {
    size = LZ4_compress_default(reinterpret_cast<const char*>(bytes.data()),
                                reinterpret_cast<char*>(output), static_cast<int>(bytes.size()),
                                static_cast<int>(capacity));
  });
  if (size <= 0) return std::nullopt;
  // The mesh retains frames until they are acknowledged, and counts only their encoded size.
  return Bytes::copy_from(buffer.get_span().first(size));
}

std::optional<Bytes> decompress_bytes(ByteSpan bytes, size_t size) {
  if (bytes.size() > kMaxFrameSize || size > kMaxFrameSize) return std::nullopt;
  int result = 0;
  Bytes buffer = Bytes::create(size, [&](uint8_t* output) {
    result = LZ4_decompress_safe(reinterpret_cast<const char*>(bytes.data()),
                                 reinterpret_cast<char*>(output), static_cast<int>(bytes.size()),
                                 static_cast<int>(size));
  });
  if (std::cmp_not_equal(result, size)) return std::nullopt;
  return buffer;
}

}  // namespace banyan

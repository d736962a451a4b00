#include "wire/frame.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace banyan {

static_assert(std::endian::native == std::endian::little);

void encode_frame(const Frame& frame, uint8_t* output) {
  const FramePrefix prefix = get_prefix(frame);
  std::memcpy(output, &prefix, sizeof prefix);
  output += sizeof prefix;
  for (const ByteSpan part : {frame.header.get_span(), frame.payload.get_span()}) {
    output = std::copy_n(part.data(), part.size(), output);
    output = std::fill_n(output, pad_to_word(part.size()) - part.size(), 0);
  }
}

Bytes encode_frame(const Frame& frame) {
  return Bytes::create(get_encoded_size(frame), [&](uint8_t* data) { encode_frame(frame, data); });
}

std::optional<Frame> decode_frame(const Bytes& input) {
  FramePrefix prefix{};
  if (input.size() < sizeof prefix) return std::nullopt;
  std::memcpy(&prefix, input.data(), sizeof prefix);
  if (input.size() < get_encoded_size(prefix)) return std::nullopt;
  return Frame{
      prefix.type, input.get_slice(sizeof prefix, prefix.header_size),
      input.get_slice(sizeof prefix + pad_to_word(prefix.header_size), prefix.payload_size)};
}

}  // namespace banyan

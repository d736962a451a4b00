// The unit of every banyan protocol. Encoding, little-endian:
//   FramePrefix | header (a FlatBuffers table), padded to 8 | payload (raw bytes), padded to 8
// A frame's type is the FNV-1a hash of its header table's fully qualified name.
#pragma once

#include <flatbuffers/flatbuffers.h>

#include <cstdint>
#include <optional>
#include <string_view>

#include "wire/bytes.hpp"

namespace banyan {

// Limit on an encoded frame. Protocols split data into much smaller frames.
inline constexpr size_t kMaxFrameSize = size_t{17} << 20;

struct Frame {
  uint32_t type = 0;
  Bytes header;
  Bytes payload;
};

// A copy that does not keep a receive buffer allocated.
inline Frame copy_frame(const Frame& frame) {
  return {frame.type, Bytes::copy_from(frame.header.get_span()),
          Bytes::copy_from(frame.payload.get_span())};
}

struct FramePrefix {
  uint32_t type;
  uint32_t header_size;
  uint32_t payload_size;
  uint32_t reserved;
};

constexpr size_t pad_to_word(size_t size) { return (size + 7) & ~size_t{7}; }

constexpr size_t get_encoded_size(const FramePrefix& prefix) {
  return sizeof(FramePrefix) + pad_to_word(prefix.header_size) + pad_to_word(prefix.payload_size);
}

inline FramePrefix get_prefix(const Frame& frame) {
  return {frame.type, static_cast<uint32_t>(frame.header.size()),
          static_cast<uint32_t>(frame.payload.size()), 0};
}

inline size_t get_encoded_size(const Frame& frame) { return get_encoded_size(get_prefix(frame)); }

constexpr uint32_t hash_type_name(std::string_view name) {
  uint32_t hash = 2166136261U;
  for (const char character : name) hash = (hash ^ static_cast<uint8_t>(character)) * 16777619U;
  return hash;
}

template <typename Table>
inline constexpr uint32_t kFrameType = hash_type_name(Table::GetFullyQualifiedName());

// Finishes `builder` with `root`, copies the result into a frame and clears the builder for reuse.
template <typename Table>
Frame make_frame(flatbuffers::FlatBufferBuilder& builder, flatbuffers::Offset<Table> root,
                 Bytes payload = {}) {
  builder.Finish(root);
  Frame frame{kFrameType<Table>, Bytes::copy_from({builder.GetBufferPointer(), builder.GetSize()}),
              std::move(payload)};
  builder.Clear();
  return frame;
}

// Builds a frame from an object-API message such as wire::AbortJobT.
template <typename Message>
Frame make_frame(const Message& message, Bytes payload = {}) {
  flatbuffers::FlatBufferBuilder builder(256);
  return make_frame(builder, Message::TableType::Pack(builder, &message), std::move(payload));
}

// FlatBuffers verifies the alignment of a vector's 4-byte length, but not that of 8-byte elements.
// `table` has passed that verification, in a buffer that is aligned to 8.
bool has_aligned_vectors(const flatbuffers::Table& table, const flatbuffers::TypeTable& type);

// Returns the verified header, or nullptr if the frame has another type or is malformed.
template <typename Table>
const Table* get_header(const Frame& frame) {
  if (frame.type != kFrameType<Table> || frame.header.empty()) return nullptr;
  flatbuffers::Verifier verifier(frame.header.data(), frame.header.size());
  if (!verifier.VerifyBuffer<Table>(nullptr)) return nullptr;
  const auto* root = flatbuffers::GetRoot<flatbuffers::Table>(frame.header.data());
  if (!has_aligned_vectors(*root, *Table::MiniReflectTypeTable())) return nullptr;
  return flatbuffers::GetRoot<Table>(frame.header.data());
}

// Like get_header, for an object-API message.
template <typename Message>
std::optional<Message> unpack_header(const Frame& frame) {
  const auto* header = get_header<typename Message::TableType>(frame);
  if (header == nullptr) return std::nullopt;
  Message message;
  header->UnPackTo(&message);
  return message;
}

// Writes get_encoded_size(frame) bytes to `output`.
void encode_frame(const Frame& frame, uint8_t* output);

// Encodes a frame, for example as the payload of another frame.
Bytes encode_frame(const Frame& frame);

// Decodes the frame at the start of `input`, which must be aligned to 8, without copying.
// Returns nullopt if `input` is shorter than that frame.
std::optional<Frame> decode_frame(const Bytes& input);

}  // namespace banyan

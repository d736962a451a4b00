#include "wire/frame.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace banyan {
namespace {

static_assert(std::endian::native == std::endian::little);

// Returns nullptr for a scalar or a string.
const flatbuffers::TypeTable* get_field_type(const flatbuffers::TypeTable& type, size_t index) {
  const flatbuffers::TypeCode code = type.type_codes[index];
  return code.base_type == flatbuffers::ET_SEQUENCE ? type.type_refs[code.sequence_ref]() : nullptr;
}

// The field is a scalar, a string or a struct.
bool is_field_aligned_to_word(const flatbuffers::TypeTable& type, size_t index) {
  if (const auto* field_type = get_field_type(type, index)) {
    for (size_t member = 0; member < field_type->num_elems; ++member) {
      if (is_field_aligned_to_word(*field_type, member)) return true;
    }
  }
  const int base_type = type.type_codes[index].base_type;
  return base_type == flatbuffers::ET_LONG || base_type == flatbuffers::ET_ULONG ||
         base_type == flatbuffers::ET_DOUBLE;
}

}  // namespace

bool has_aligned_vectors(const flatbuffers::Table& table, const flatbuffers::TypeTable& type) {
  using flatbuffers::Table;
  for (size_t index = 0; index < type.num_elems; ++index) {
    const auto field = flatbuffers::FieldIndexToOffset(static_cast<flatbuffers::voffset_t>(index));
    const auto* field_type = get_field_type(type, index);
    const bool holds_tables = field_type != nullptr && field_type->st == flatbuffers::ST_TABLE;
    const bool is_vector = type.type_codes[index].is_repeating != 0;
    if ((!holds_tables && !is_vector) || !table.CheckField(field)) continue;
    if (!is_vector) {
      if (!has_aligned_vectors(*table.GetPointer<const Table*>(field), *field_type)) return false;
      continue;
    }
    const auto& vector =
        *table.GetPointer<const flatbuffers::Vector<flatbuffers::Offset<Table>>*>(field);
    if (holds_tables) {
      for (const Table* element : vector) {
        if (!has_aligned_vectors(*element, *field_type)) return false;
      }
    } else if (reinterpret_cast<uintptr_t>(vector.Data()) % 8 != 0 &&
               vector.size() != 0 &&  // the builder does not align an empty vector
               is_field_aligned_to_word(type, index)) {
      return false;
    }
  }
  return true;
}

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

#include "pmi/pmi1/text_packing.hpp"

#include <algorithm>
#include <bit>
#include <cstring>

namespace banyan::pmi {
namespace {

static_assert(std::endian::native == std::endian::little);

// A group of characters takes one byte per bit of the code, and is copied as a whole word. The
// packed bytes therefore end with a word of padding.
constexpr size_t kGroupLength = 8;
constexpr size_t kPaddingSize = sizeof(uint64_t);

size_t get_code_bit_count(std::string_view alphabet) {
  return std::bit_width(std::clamp<size_t>(alphabet.size(), 2, 256) - 1);
}

size_t get_group_count(size_t length) { return (length + kGroupLength - 1) / kGroupLength; }

}  // namespace

TextPacker::TextPacker(std::span<const std::string> texts) : bytes_(kPaddingSize) {
  std::array<bool, 256> is_used{};
  for (const std::string& text : texts) {
    for (const uint8_t character : text) is_used[character] = true;
  }
  for (size_t character = 0; character < is_used.size(); ++character) {
    if (!is_used[character]) continue;
    codes_[character] = alphabet_.size();
    alphabet_ += static_cast<char>(character);
  }
}

size_t TextPacker::append_text(std::string_view text) {
  const size_t bit_count = get_code_bit_count(alphabet_);
  const size_t group_count = get_group_count(text.size());
  const size_t offset = bytes_.size() - kPaddingSize;
  bytes_.resize(bytes_.size() + group_count * bit_count);
  for (size_t group = 0; group < group_count; ++group) {
    uint64_t word = 0;
    size_t shift = 0;
    for (const uint8_t character : text.substr(group * kGroupLength, kGroupLength)) {
      word |= uint64_t{codes_[character]} << shift;
      shift += bit_count;
    }
    std::memcpy(&bytes_[offset + group * bit_count], &word, sizeof(word));
  }
  return offset;
}

bool unpack_text(std::string_view alphabet, ByteSpan bytes, uint32_t offset, uint32_t length,
                 std::string& text) {
  const size_t bit_count = get_code_bit_count(alphabet);
  const size_t group_count = get_group_count(length);
  if (offset + group_count * bit_count + kPaddingSize > bytes.size()) return false;
  std::array<char, 256> characters{};
  alphabet.copy(characters.data(), characters.size());
  const uint64_t code_mask = (uint64_t{1} << bit_count) - 1;
  text.resize(group_count * kGroupLength);
  char* output = text.data();
  for (size_t group = 0; group < group_count; ++group) {
    uint64_t word = 0;
    std::memcpy(&word, &bytes[offset + group * bit_count], sizeof(word));
#pragma GCC unroll 8
    for (size_t index = 0; index < kGroupLength; ++index) {
      *output++ = characters[word & code_mask];
      word >>= bit_count;
    }
  }
  text.resize(length);
  return true;
}

}  // namespace banyan::pmi

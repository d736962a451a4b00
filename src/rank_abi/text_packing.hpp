// PMI-1 values are binary data encoded as text, so they use few distinct characters. Packing
// replaces each character with its index in the text's alphabet, in as few bits as that needs.
// Header-only and free of libstdc++, for libpmi.
//
//   length (32 bits) | alphabet (256 bits) | groups of 8 characters | padding (64 bits)
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string_view>

#ifdef __x86_64__
#include <immintrin.h>
#include <stdbool.h>  // NOLINT(modernize-deprecated-headers): the next header uses _Bool
#include <sys/platform/x86.h>
#endif

namespace banyan::text_packing {

static_assert(std::endian::native == std::endian::little);

// A group takes one byte per bit of the code, and is copied as a whole word, hence the padding.
inline constexpr size_t kGroupLength = 8;

struct Header {
  uint32_t length = 0;
  std::array<uint32_t, 8> alphabet{};  // one bit per character
};

constexpr size_t get_code_bit_count(size_t alphabet_size) {
  return std::bit_width(std::max<size_t>(alphabet_size, 2) - 1);
}

constexpr size_t get_packed_size(size_t length, size_t code_bit_count = 8) {
  const size_t group_count = (length + kGroupLength - 1) / kGroupLength;
  return sizeof(Header) + group_count * code_bit_count + sizeof(uint64_t);
}

// `output` has get_packed_size(text.size()) bytes. Returns how many of them the result takes.
inline size_t pack_text(std::string_view text, uint8_t* output) {
  std::array<bool, 256> is_used{};
  for (const uint8_t character : text) is_used[character] = true;
  Header header{.length = static_cast<uint32_t>(text.size())};
  std::array<uint8_t, 256> codes{};
  size_t alphabet_size = 0;
  for (size_t character = 0; character < is_used.size(); ++character) {
    if (!is_used[character]) continue;
    codes[character] = alphabet_size++;
    header.alphabet[character / 32] |= 1U << (character % 32);
  }
  std::memcpy(output, &header, sizeof(header));
  output += sizeof(header);
  const size_t bit_count = get_code_bit_count(alphabet_size);
  for (size_t first = 0; first < text.size(); first += kGroupLength, output += bit_count) {
    uint64_t word = 0;
    for (size_t index = 0; index < std::min(kGroupLength, text.size() - first); ++index) {
      word |= uint64_t{codes[static_cast<uint8_t>(text[first + index])]} << (index * bit_count);
    }
    std::memcpy(output, &word, sizeof(word));
  }
  std::memset(output, 0, sizeof(uint64_t));
  return get_packed_size(text.size(), bit_count);
}

#ifdef __x86_64__
inline constexpr size_t kMaxVectorCodeBitCount = 6;

// Unpacks four groups at a time, and returns how many characters of `output` that has filled.
// bit_count is at most kMaxVectorCodeBitCount.
[[gnu::target("avx2")]] inline size_t unpack_with_avx2(const uint8_t* input, size_t bit_count,
                                                       const std::array<char, 256>& characters,
                                                       std::span<char> output) {
  using Words = uint64_t __attribute__((vector_size(32)));
  constexpr size_t kTableSize = 16;  // of one byte shuffle
  __m256i tables[(1 << kMaxVectorCodeBitCount) / kTableSize];
  for (size_t index = 0; index < std::size(tables); ++index) {
    tables[index] = _mm256_broadcastsi128_si256(
        _mm_loadu_si128(reinterpret_cast<const __m128i*>(&characters[index * kTableSize])));
  }
  const uint64_t half_mask = (uint64_t{1} << (4 * bit_count)) - 1;
  const uint64_t quarter_mask = ((uint64_t{1} << (2 * bit_count)) - 1) * 0x0000'0001'0000'0001;
  const uint64_t code_mask = ((uint64_t{1} << bit_count) - 1) * 0x0001'0001'0001'0001;
  const auto load_group = [&](size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, input + index * bit_count, sizeof(word));
    return word;
  };
  size_t first = 0;
  for (; first + sizeof(Words) <= output.size(); first += sizeof(Words), input += 4 * bit_count) {
    // Three steps move each code into its own byte.
    Words words{load_group(0), load_group(1), load_group(2), load_group(3)};
    words = (words & half_mask) | (words >> (4 * bit_count) & half_mask) << 32;
    words = (words & quarter_mask) | (words >> (2 * bit_count) & quarter_mask) << 16;
    words = (words & code_mask) | (words >> bit_count & code_mask) << 8;
    // A blend selects by the top bit of each byte, into which these shifts move bits 4 and 5.
    const auto codes = reinterpret_cast<__m256i>(words);
    const __m256i bit_4 = _mm256_slli_epi16(codes, 3);
    const __m256i text =
        _mm256_blendv_epi8(_mm256_blendv_epi8(_mm256_shuffle_epi8(tables[0], codes),
                                              _mm256_shuffle_epi8(tables[1], codes), bit_4),
                           _mm256_blendv_epi8(_mm256_shuffle_epi8(tables[2], codes),
                                              _mm256_shuffle_epi8(tables[3], codes), bit_4),
                           _mm256_slli_epi16(codes, 2));
    std::memcpy(&output[first], &text, sizeof(text));
  }
  return first;
}
#endif

// Returns the text's length, or nullopt if `packed` is truncated or the text exceeds `output`.
inline std::optional<size_t> unpack_text(std::span<const uint8_t> packed, std::span<char> output) {
  Header header;
  if (packed.size() < sizeof(header)) return std::nullopt;
  std::memcpy(&header, packed.data(), sizeof(header));
  std::array<char, 256> characters{};
  size_t alphabet_size = 0;
  for (size_t index = 0; index < header.alphabet.size(); ++index) {
    for (uint32_t bits = header.alphabet[index]; bits != 0; bits &= bits - 1) {
      characters[alphabet_size++] = static_cast<char>(index * 32 + std::countr_zero(bits));
    }
  }
  const size_t bit_count = get_code_bit_count(alphabet_size);
  const size_t length = header.length;
  if (length > output.size() || packed.size() < get_packed_size(length, bit_count)) {
    return std::nullopt;
  }
  const uint64_t code_mask = (uint64_t{1} << bit_count) - 1;
  const uint8_t* input = packed.data() + sizeof(header);
  const auto unpack_group = [&](char* group, size_t group_length) {
    uint64_t word = 0;
    std::memcpy(&word, input, sizeof(word));
    input += bit_count;
#pragma GCC unroll 8
    for (size_t index = 0; index < group_length; ++index, word >>= bit_count) {
      group[index] = characters[word & code_mask];
    }
  };
  size_t first = 0;
#ifdef __x86_64__
  // Asks glibc, because each CPUID of __builtin_cpu_supports traps in a virtual machine.
  if (bit_count <= kMaxVectorCodeBitCount && CPU_FEATURE_ACTIVE(AVX2)) {
    first = unpack_with_avx2(input, bit_count, characters, output.first(length));
    input += first / kGroupLength * bit_count;
  }
#endif
  for (; first + kGroupLength <= length; first += kGroupLength) {
    unpack_group(output.data() + first, kGroupLength);
  }
  unpack_group(output.data() + first, length - first);
  return length;
}

}  // namespace banyan::text_packing

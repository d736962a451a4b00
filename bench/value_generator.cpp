#include "value_generator.hpp"

#include <cstring>

#include "random.hpp"

#ifdef __x86_64__
#include <stdbool.h>  // NOLINT(modernize-deprecated-headers): the next header uses _Bool
#include <sys/platform/x86.h>
#endif

namespace banyan::bench {
namespace {

// A counter-based generator: words are independent of each other, so loops over them vectorize.
class WordGenerator {
 public:
  WordGenerator(uint64_t seed, uint32_t rank) {
    const uint64_t key = hash_pair(seed, rank);
    counter_ = static_cast<uint32_t>(key);
    round_key_ = static_cast<uint32_t>(key >> 32);
  }

  uint32_t generate_word() {
    counter_ += 0x9e3779b9U;
    uint32_t word = (counter_ ^ (counter_ >> 16)) * 0x85ebca6bU;
    word = (word ^ (word >> 13) ^ round_key_) * 0xc2b2ae35U;
    return word ^ (word >> 16);
  }

 private:
  uint32_t counter_;
  uint32_t round_key_;
};

constexpr size_t kWordSize = sizeof(uint32_t);

[[gnu::always_inline]] inline uint32_t find_differing_bits(WordGenerator generator,
                                                           const uint8_t* data, size_t size) {
  const size_t word_count = size / kWordSize;
  uint32_t differing_bits = 0;
  for (size_t index = 0; index < word_count; ++index) {
    uint32_t word = 0;
    std::memcpy(&word, data + index * kWordSize, kWordSize);
    differing_bits |= word ^ generator.generate_word();
  }
  for (size_t offset = word_count * kWordSize; offset < size; ++offset) {
    differing_bits |= data[offset] ^ static_cast<uint8_t>(generator.generate_word());
  }
  return differing_bits;
}

#ifdef __x86_64__
[[gnu::target("avx512f")]] uint32_t find_differing_bits_avx512(WordGenerator generator,
                                                               const uint8_t* data, size_t size) {
  return find_differing_bits(generator, data, size);
}

[[gnu::target("avx2")]] uint32_t find_differing_bits_avx2(WordGenerator generator,
                                                          const uint8_t* data, size_t size) {
  return find_differing_bits(generator, data, size);
}
#endif

// Asks glibc for the CPU's features. The target_clones attribute would repeat glibc's CPUID
// instructions at every start, and each of them traps in a virtual machine.
auto select_comparison() {
#ifdef __x86_64__
  if (CPU_FEATURE_ACTIVE(AVX512F)) return &find_differing_bits_avx512;
  if (CPU_FEATURE_ACTIVE(AVX2)) return &find_differing_bits_avx2;
#endif
  return &find_differing_bits;
}

const auto kFindDifferingBits = select_comparison();

}  // namespace

void generate_value(uint64_t seed, uint32_t rank, std::span<uint8_t> value) {
  WordGenerator generator(seed, rank);
  const size_t word_count = value.size() / kWordSize;
  for (size_t index = 0; index < word_count; ++index) {
    const uint32_t word = generator.generate_word();
    std::memcpy(value.data() + index * kWordSize, &word, kWordSize);
  }
  for (uint8_t& byte : value.subspan(word_count * kWordSize)) {
    byte = static_cast<uint8_t>(generator.generate_word());
  }
}

bool verify_value(uint64_t seed, uint32_t rank, std::span<const uint8_t> value) {
  return kFindDifferingBits(WordGenerator(seed, rank), value.data(), value.size()) == 0;
}

}  // namespace banyan::bench

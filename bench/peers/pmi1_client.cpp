// PMI-1 carries short text values, so a value is stored as unpadded base64. As in MPICH, it is
// split into segments that fit vallen_max, whose keys have the rank among other numbers. The PMI
// functions are those of pmi1_socket.cpp or of libpmi.
#include <banyan/pmi.h>
#include <err.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>
#include <utility>

#include "client.hpp"

namespace banyan::bench {
namespace {

constexpr size_t kGroupCount = (sizeof(Value) + 2) / 3;
constexpr std::string_view kAlphabet =
    "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789+/";
constexpr auto kDigitValues = [] {
  std::array<uint8_t, 256> values{};
  for (size_t index = 0; index < kAlphabet.size(); ++index) values[kAlphabet[index]] = index;
  return values;
}();

using PaddedValue = std::array<uint8_t, kGroupCount * 3>;
constexpr size_t kTextLength = kGroupCount * 4;
using EncodedValue = std::array<char, kTextLength + 1>;  // with a NUL
using Key = std::array<char, 64>;

// Hydra limits a whole request to vallen_max.
constexpr int kRequestOverhead = 100;

size_t segment_length = 0;
int own_rank = 0;
std::array<char, 256> store_name;

void check_status(int status, const char* function_name) {
  if (status != PMI_SUCCESS) errx(EXIT_FAILURE, "%s returned %d", function_name, status);
}

Key make_key(uint32_t rank, size_t text_offset) {
  Key key;
  std::snprintf(key.data(), key.size(), "-bc-1-%u-seg-%zu", rank, text_offset / segment_length);
  return key;
}

}  // namespace

JobPosition initialize_client() {
  int is_spawned = 0;
  int rank_count = 0;
  int value_capacity = 0;
  check_status(PMI_Init(&is_spawned), "PMI_Init");
  check_status(PMI_Get_rank(&own_rank), "PMI_Get_rank");
  check_status(PMI_Get_size(&rank_count), "PMI_Get_size");
  check_status(PMI_KVS_Get_value_length_max(&value_capacity), "PMI_KVS_Get_value_length_max");
  check_status(PMI_KVS_Get_my_name(store_name.data(), store_name.size()), "PMI_KVS_Get_my_name");
  segment_length = value_capacity - kRequestOverhead;
  return {static_cast<uint32_t>(own_rank), static_cast<uint32_t>(rank_count)};
}

void put_value(const Value& value) {
  PaddedValue bytes{};
  std::ranges::copy(value, bytes.begin());
  EncodedValue text{};
  for (size_t group = 0; group < kGroupCount; ++group) {
    const uint32_t bits = bytes[group * 3] << 16 | bytes[group * 3 + 1] << 8 | bytes[group * 3 + 2];
    for (size_t index = 0; index < 4; ++index) {
      text[group * 4 + index] = kAlphabet[bits >> (18 - 6 * index) & 63];
    }
  }
  for (size_t offset = 0; offset < kTextLength; offset += segment_length) {
    char& end = text[std::min(offset + segment_length, kTextLength)];
    const char next_character = std::exchange(end, '\0');
    check_status(PMI_KVS_Put(store_name.data(), make_key(own_rank, offset).data(), &text[offset]),
                 "PMI_KVS_Put");
    end = next_character;
  }
}

void run_fence(bool) { check_status(PMI_Barrier(), "PMI_Barrier"); }

std::span<const uint8_t> get_value(uint32_t rank) {
  EncodedValue text;
  for (size_t offset = 0; offset < kTextLength; offset += segment_length) {
    const size_t length = std::min(segment_length, kTextLength - offset);
    check_status(PMI_KVS_Get(store_name.data(), make_key(rank, offset).data(), &text[offset],
                             static_cast<int>(length + 1)),
                 "PMI_KVS_Get");
    if (std::strlen(&text[offset]) != length) return {};
  }
  static PaddedValue bytes;
  for (size_t group = 0; group < kGroupCount; ++group) {
    const auto get_digit = [&](size_t index) {
      return kDigitValues[static_cast<uint8_t>(text[group * 4 + index])];
    };
    const uint32_t bits =
        get_digit(0) << 18 | get_digit(1) << 12 | get_digit(2) << 6 | get_digit(3);
    bytes[group * 3] = bits >> 16;
    bytes[group * 3 + 1] = bits >> 8;
    bytes[group * 3 + 2] = bits;
  }
  return {bytes.data(), sizeof(Value)};
}

void finalize_client() { check_status(PMI_Finalize(), "PMI_Finalize"); }

}  // namespace banyan::bench

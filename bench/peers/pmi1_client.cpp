// PMI-1 carries short text values, so a value is stored as unpadded base64. As in MPICH, it is
// split into segments that fit vallen_max, whose keys have the rank among other numbers.
#include <err.h>
#include <unistd.h>

#include <algorithm>
#include <cstdarg>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string_view>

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
using EncodedValue = std::array<char, kGroupCount * 4>;

// Hydra limits a whole request to vallen_max.
constexpr size_t kRequestOverhead = 100;

size_t part_size = 0;
int part_count = 0;
int server_fd = -1;
uint32_t own_rank = 0;
const char* store_name = nullptr;
std::array<char, 4096> line;  // the last request, and then its response

uint32_t read_integer_variable(const char* name) {
  const char* text = std::getenv(name);
  if (text == nullptr) errx(EXIT_FAILURE, "%s is not set", name);
  return std::strtoul(text, nullptr, 10);
}

// Returns the text that follows prefix in the last response, or an empty string.
std::string_view find_field(const char* prefix) {
  const char* start = std::strstr(line.data(), prefix);
  if (start == nullptr) return "";
  start += std::strlen(prefix);
  return {start, std::strcspn(start, " \n")};
}

[[gnu::format(printf, 2, 3)]] void call_server(std::string_view expected_response,
                                               const char* format, ...) {
  va_list arguments;
  va_start(arguments, format);
  const int request_size = std::vsnprintf(line.data(), line.size(), format, arguments);
  va_end(arguments);
  if (write(server_fd, line.data(), std::strlen(line.data())) != request_size) {
    err(EXIT_FAILURE, "cannot write to PMI_FD");
  }
  size_t size = 0;
  while (size == 0 || line[size - 1] != '\n') {
    const ssize_t byte_count = read(server_fd, &line[size], line.size() - size - 1);
    if (byte_count <= 0) errx(EXIT_FAILURE, "incomplete response on PMI_FD");
    size += byte_count;
  }
  line[size] = '\0';
  const std::string_view status = find_field(" rc=");
  if (find_field("cmd=") != expected_response || (!status.empty() && status != "0")) {
    errx(EXIT_FAILURE, "unexpected PMI-1 response: %s", line.data());
  }
}

std::span<char> get_part(EncodedValue& text, int part_index) {
  const size_t offset = part_index * part_size;
  return {&text[offset], std::min(part_size, text.size() - offset)};
}

}  // namespace

JobPosition initialize_client() {
  server_fd = read_integer_variable("PMI_FD");
  own_rank = read_integer_variable("PMI_RANK");
  call_server("response_to_init", "cmd=init pmi_version=1 pmi_subversion=1\n");
  call_server("maxes", "cmd=get_maxes\n");
  part_size = std::strtoul(find_field(" vallen_max=").data(), nullptr, 10) - kRequestOverhead;
  part_count = static_cast<int>((sizeof(EncodedValue) + part_size - 1) / part_size);
  call_server("my_kvsname", "cmd=get_my_kvsname\n");
  const std::string_view name = find_field(" kvsname=");
  store_name = strndup(name.data(), name.size());
  return {own_rank, read_integer_variable("PMI_SIZE")};
}

void put_value(const Value& value) {
  PaddedValue bytes{};
  std::ranges::copy(value, bytes.begin());
  EncodedValue text;
  for (size_t group = 0; group < kGroupCount; ++group) {
    const uint32_t bits = bytes[group * 3] << 16 | bytes[group * 3 + 1] << 8 | bytes[group * 3 + 2];
    for (size_t index = 0; index < 4; ++index) {
      text[group * 4 + index] = kAlphabet[bits >> (18 - 6 * index) & 63];
    }
  }
  for (int index = 0; index < part_count; ++index) {
    const auto part = get_part(text, index);
    call_server("put_result", "cmd=put kvsname=%s key=-bc-1-%u-seg-%d value=%.*s\n", store_name,
                own_rank, index, static_cast<int>(part.size()), part.data());
  }
}

void run_fence(bool) { call_server("barrier_out", "cmd=barrier_in\n"); }

std::span<const uint8_t> get_value(uint32_t rank) {
  EncodedValue text;
  for (int index = 0; index < part_count; ++index) {
    call_server("get_result", "cmd=get kvsname=%s key=-bc-1-%u-seg-%d\n", store_name, rank, index);
    const std::string_view received = find_field(" value=");
    const auto part = get_part(text, index);
    if (received.size() != part.size()) return {};
    std::memcpy(part.data(), received.data(), received.size());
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

void finalize_client() { call_server("finalize_ack", "cmd=finalize\n"); }

}  // namespace banyan::bench

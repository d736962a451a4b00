// The load's parameters and its seeded data.
#pragma once

#include <banyan.h>

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <filesystem>
#include <initializer_list>
#include <string>

#include "recorder.hpp"

namespace promises {

// main.cpp describes each option.
struct Options {
  std::filesystem::path directory;
  uint64_t seed = 1;
  uint32_t duration_s = 600;
  uint32_t fence_interval_ms = 250;
  uint32_t put_period = 1;
  uint32_t max_value_size = 2048;
  uint32_t large_period = 40;
  uint32_t large_size = 4 << 20;
  uint32_t wireup_value_size = 0;
  uint64_t wireup_time_s = 0;
  uint32_t wireup_read_count = 0;
  uint32_t message_interval_ms = 400;
  uint32_t max_message_size = 200'000;
  uint32_t peer_count = 12;
  uint32_t busy_reader_period = 0;
  bool has_collectives = false;
  banyan_rank_t late_rank = BANYAN_ANY_RANK;
};

struct Workload {
  Options options;
  banyan_job_info_t job{};
  Recorder recorder{options.directory};
};

// SplitMix64. Unlike the standard engines, it is cheap to seed once per value.
class Random {
 public:
  Random(std::initializer_list<uint64_t> seeds) {
    for (const uint64_t seed : seeds) state_ = draw_word() ^ seed;
  }

  uint64_t draw_word() {
    uint64_t word = state_ += 0x9e3779b97f4a7c15;
    word = (word ^ (word >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

  uint32_t draw_uniform(uint32_t bound) { return ((draw_word() >> 32) * bound) >> 32; }

  // Returns k in [0, bound) with a probability of about c / (k + 1).
  uint32_t draw_zipf(uint32_t bound) {
    const double exponent = std::ldexp(static_cast<double>(draw_word() >> 32), -32);
    return static_cast<uint32_t>(std::pow(bound + 1.0, exponent)) - 1;
  }

 private:
  uint64_t state_ = 0;
};

// Returns `header` followed by `body_size` random bytes.
inline std::string make_payload(uint64_t header, size_t body_size, Random random) {
  std::string payload(sizeof(header) + body_size, '\0');
  for (size_t offset = 0; offset < payload.size(); offset += sizeof(header)) {
    const uint64_t word = offset == 0 ? header : random.draw_word();
    std::memcpy(&payload[offset], &word, std::min(sizeof(word), payload.size() - offset));
  }
  return payload;
}

inline uint64_t read_header(std::string_view payload) {
  uint64_t header = 0;
  if (payload.size() >= sizeof(header)) std::memcpy(&header, payload.data(), sizeof(header));
  return header;
}

}  // namespace promises

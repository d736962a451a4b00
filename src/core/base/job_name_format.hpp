// A job's PMI-1 KVS name and PMIx namespace: banyan-ID SECRET @NUMBER, without the spaces.
//
// MPICH derives the names of its shared memory files from it, and a job id appears in command
// lines, so the name has a secret. Open MPI 5 identifies a job by NUMBER, of 15 bits, and a 16-bit
// hash of the rest. With the hash alone, two of 300 connected jobs would probably be confused.
#pragma once

#include <array>
#include <cinttypes>
#include <cstdio>
#include <span>
#include <string>

#include "core/base/types.hpp"

namespace banyan {

inline constexpr std::string_view kJobNamePrefix = "banyan-";
inline constexpr int kJobIdDigitCount = 16;

inline std::string format_job_name(JobId job_id, std::span<const uint8_t> secret) {
  constexpr uint64_t kMaxNumber = 32749;  // a prime, so that all bits of the id count
  std::array<char, kJobIdDigitCount + 1> digits{};
  std::snprintf(digits.data(), digits.size(), "%016" PRIx64, job_id);
  std::string name = std::string(kJobNamePrefix) + digits.data();
  for (const uint8_t byte : secret) {
    std::snprintf(digits.data(), digits.size(), "%02x", byte);
    name += digits.data();
  }
  return name + '@' + std::to_string(job_id % kMaxNumber + 1);
}

}  // namespace banyan

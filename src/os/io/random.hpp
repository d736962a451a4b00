// Cryptographically secure random values from the kernel. All functions throw std::system_error.
#pragma once

#include <sys/random.h>
#include <unistd.h>

#include <cstdint>
#include <span>
#include <vector>

#include "os/io/system_error.hpp"

namespace banyan::os {

inline void fill_random_bytes(std::span<uint8_t> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::getrandom(bytes.data(), bytes.size(), 0));
    bytes = bytes.subspan(check_result(size, "getrandom"));
  }
}

inline std::vector<uint8_t> generate_random_key() {
  constexpr size_t kKeySize = 32;
  std::vector<uint8_t> key(kKeySize);
  fill_random_bytes(key);
  return key;
}

// Never returns 0.
inline uint64_t generate_random_id() {
  uint64_t id = 0;
  while (id == 0) fill_random_bytes({reinterpret_cast<uint8_t*>(&id), sizeof(id)});
  return id;
}

}  // namespace banyan::os

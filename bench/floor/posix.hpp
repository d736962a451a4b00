// Blocking I/O for the probe, which shares no code with banyan. Every error ends the process.
#pragma once

#include <err.h>
#include <unistd.h>

#include <chrono>
#include <cstdlib>

namespace floor_probe {

template <typename Result>
Result check_call(Result result, const char* operation) {
  if (result < 0) err(EXIT_FAILURE, "%s", operation);
  return result;
}

inline size_t check_transfer(ssize_t byte_count, const char* operation) {
  if (byte_count == 0) errx(EXIT_FAILURE, "%s: another process of the probe exited", operation);
  return check_call(byte_count, operation);
}

inline void read_exactly(int fd, void* data, size_t size) {
  for (size_t offset = 0; offset < size;) {
    offset += check_transfer(read(fd, static_cast<char*>(data) + offset, size - offset), "read");
  }
}

inline void write_exactly(int fd, const void* data, size_t size) {
  const auto* bytes = static_cast<const char*>(data);
  for (size_t offset = 0; offset < size;) {
    offset += check_transfer(write(fd, bytes + offset, size - offset), "write");
  }
}

inline double get_time_s() {
  return std::chrono::duration<double>(std::chrono::steady_clock::now().time_since_epoch()).count();
}

}  // namespace floor_probe

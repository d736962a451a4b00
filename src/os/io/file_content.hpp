// Reading and checking files in parts. These calls can block on a file system.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::os {

inline constexpr size_t kFilePartSize = size_t{1} << 20;

// Returns at most `size` bytes from `offset` on. Throws std::system_error.
Bytes read_file_part(const std::string& path, uint64_t offset, size_t size);

struct FileDigest {
  uint64_t size = 0;
  uint64_t checksum = 0;  // XXH3 of the last part, seeded with the checksum of the others

  // Every part but the last has kFilePartSize bytes.
  void add_part(ByteSpan part);
  bool operator==(const FileDigest&) const = default;
};

// Appends the file's content to `parts` unless that is null. Throws std::system_error.
FileDigest read_file_digest(const std::string& path, std::vector<Bytes>* parts = nullptr);

}  // namespace banyan::os

// Reading and checking files in parts. These calls can block on a file system.
#pragma once

#include <sys/types.h>

#include <string>
#include <vector>

#include "os/io/file_descriptor.hpp"
#include "wire/bytes.hpp"

namespace banyan::os {

inline constexpr size_t kFilePartSize = size_t{256} << 10;

// Every function throws std::system_error.
class FilePartReader {
 public:
  explicit FilePartReader(const std::string& path);

  uid_t get_owner_id() const;
  // Only the last part of the file has fewer than kFilePartSize bytes, and later ones are empty.
  Bytes read_part(uint32_t part_index) const;
  std::vector<uint64_t> compute_part_checksums() const;

 private:
  std::string error_text_;
  FileDescriptor file_;
};

uint64_t compute_checksum(ByteSpan part);

}  // namespace banyan::os

#include "os/io/file_content.hpp"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include "os/io/system_error.hpp"

namespace banyan::os {

// Without O_NONBLOCK, the opening of a FIFO would wait for a writer.
FilePartReader::FilePartReader(const std::string& path)
    : error_text_("cannot read '" + path + "'"),
      file_(check_result(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK),
                         error_text_.c_str())) {}

uid_t FilePartReader::get_owner_id() const {
  struct stat status {};
  check_result(::fstat(file_.get(), &status), error_text_.c_str());
  return status.st_uid;
}

Bytes FilePartReader::read_part(uint32_t part_index) const {
  size_t size = 0;
  const Bytes buffer = Bytes::create(kFilePartSize, [&](uint8_t* data) {
    for (ssize_t byte_count = 1; byte_count > 0 && size < kFilePartSize; size += byte_count) {
      const auto offset = static_cast<off_t>(part_index * kFilePartSize + size);
      byte_count =
          TEMP_FAILURE_RETRY(::pread(file_.get(), data + size, kFilePartSize - size, offset));
      check_result(byte_count, error_text_.c_str());
    }
  });
  return buffer.get_slice(0, size);
}

std::vector<uint64_t> FilePartReader::compute_part_checksums() const {
  std::vector<uint64_t> checksums;
  while (true) {
    const Bytes part = read_part(checksums.size());
    checksums.push_back(compute_checksum(part.get_span()));
    if (part.size() < kFilePartSize) return checksums;
  }
}

uint64_t compute_checksum(ByteSpan part) { return XXH3_64bits(part.data(), part.size()); }

}  // namespace banyan::os

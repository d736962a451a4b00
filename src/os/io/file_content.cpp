#include "os/io/file_content.hpp"

#include <fcntl.h>
#include <unistd.h>
#include <xxhash.h>

#include <system_error>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {
namespace {

[[noreturn]] void throw_read_error(const std::string& path) {
  throw std::system_error(errno, std::generic_category(), "cannot read '" + path + "'");
}

FileDescriptor open_file(const std::string& path) {
  // O_NONBLOCK: the opening of a FIFO would wait for a writer.
  FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  if (!file) throw_read_error(path);
  return file;
}

Bytes read_part(const FileDescriptor& file, const std::string& path, uint64_t offset, size_t size) {
  size_t read_size = 0;
  const Bytes buffer = Bytes::create(size, [&](uint8_t* data) {
    while (read_size < size) {
      const ssize_t byte_count = TEMP_FAILURE_RETRY(::pread(
          file.get(), data + read_size, size - read_size, static_cast<off_t>(offset + read_size)));
      if (byte_count < 0) throw_read_error(path);
      if (byte_count == 0) break;
      read_size += byte_count;
    }
  });
  return buffer.get_slice(0, read_size);
}

}  // namespace

Bytes read_file_part(const std::string& path, uint64_t offset, size_t size) {
  return read_part(open_file(path), path, offset, size);
}

void FileDigest::add_part(ByteSpan part) {
  size += part.size();
  checksum = XXH3_64bits_withSeed(part.data(), part.size(), checksum);
}

FileDigest read_file_digest(const std::string& path, std::vector<Bytes>* parts) {
  const FileDescriptor file = open_file(path);
  FileDigest digest;
  while (digest.size % kFilePartSize == 0) {
    Bytes part = read_part(file, path, digest.size, kFilePartSize);
    if (part.empty()) break;
    digest.add_part(part.get_span());
    if (parts != nullptr) parts->push_back(std::move(part));
  }
  return digest;
}

}  // namespace banyan::os

#include "queue_store/store_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <array>
#include <cstring>
#include <filesystem>
#include <thread>

#include "core/stored_queue/records.hpp"
#include "os/io/io.hpp"

namespace banyan {
namespace {

constexpr std::array kMagic{'b', 'a', 'n', 'y', 'a', 'n', 'q', '\n'};
constexpr uint64_t kFormatVersion = 1;

// Within one sector, so that a power loss cannot tear its update.
struct FileHeader {
  std::array<char, kMagic.size()> magic = kMagic;
  uint64_t format_version = kFormatVersion;
  uint64_t queue_id = 0;
  uint64_t synced_size = 0;
  uint64_t checksum = 0;

  uint64_t compute_checksum() const { return XXH3_64bits(this, offsetof(FileHeader, checksum)); }
};

[[noreturn]] void throw_file_error(int error_number, const std::string& path) {
  throw std::system_error(error_number, std::generic_category(), path);
}

os::FileDescriptor open_file(const std::string& path, int flags) {
  os::FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK));
  if (!file) throw_file_error(errno, path);
  return file;
}

void write_at_offset(int file, const std::string& path, std::string_view data, size_t offset) {
  while (!data.empty()) {
    const ssize_t size = ::pwrite(file, data.data(), data.size(), static_cast<off_t>(offset));
    if (size < 0) throw_file_error(errno, path);
    data.remove_prefix(size);
    offset += size;
  }
}

void write_header(int file, const std::string& path, uint64_t queue_id, size_t synced_size) {
  FileHeader header{.queue_id = queue_id, .synced_size = synced_size};
  header.checksum = header.compute_checksum();
  write_at_offset(file, path, {reinterpret_cast<const char*>(&header), sizeof header}, 0);
}

// No signal interrupts a sync, and a process's descriptors stay open until its last thread has
// exited. So a root's writer syncs on a thread that shares none, and a killed root's port refuses
// at once. A command has no port, and syncs on its main thread.
void sync_file(int file, const std::string& path, int (*sync)(int) = &::fdatasync) {
  int error_number = 0;
  const auto run_sync = [&] { error_number = sync(file) == 0 ? 0 : errno; };
  if (::gettid() == ::getpid()) {
    run_sync();
  } else {
    std::thread([&] {
      if (::close_range(file + 1, ~0U, CLOSE_RANGE_UNSHARE) == 0 && file > 0) {
        ::close_range(0, file - 1, 0);
      }
      run_sync();
    }).join();
  }
  // EINVAL: the file system has no such operation, as some have none for a directory.
  if (error_number != 0 && error_number != EINVAL) throw_file_error(error_number, path);
}

Bytes read_whole_file(const std::string& path) {
  const os::FileDescriptor file = open_file(path, O_RDONLY);
  if (!os::is_regular_file(file.get())) throw std::runtime_error(path + " is not a regular file");
  // The header is read first, so a concurrent append cannot make it exceed the content.
  return Bytes::copy_from(as_byte_span(os::read_to_end(file.get())));
}

struct stat read_file_status(int file, const std::string& path) {
  struct stat status {};
  if (::fstat(file, &status) != 0) throw_file_error(errno, path);
  return status;
}

FileVersion read_file_version(int file, const std::string& path) {
  const struct stat status = read_file_status(file, path);
  return {status.st_dev, status.st_ino, static_cast<uint64_t>(status.st_size)};
}

os::FileDescriptor open_file_version(const std::string& path, int flags, FileVersion version) {
  os::FileDescriptor file = open_file(path, flags);
  if (read_file_version(file.get(), path) == version) return file;
  throw std::runtime_error(path + " has been replaced or changed");
}

// NFS reports a full disk or an exceeded quota here.
void close_file(os::FileDescriptor file, const std::string& path) {
  if (::close(file.release()) != 0) throw_file_error(errno, path);
}

}  // namespace

StoreFileContent read_damaged_store_file(const std::string& path) {
  const Bytes content = read_whole_file(path);
  FileHeader header{.magic = {}};
  if (content.size() >= sizeof header) std::memcpy(&header, content.data(), sizeof header);
  if (header.magic != kMagic) {
    return {.damage = "is damaged or no file of a queue: it lacks the header"};
  }
  if (header.format_version != kFormatVersion) {
    throw std::runtime_error(fmt::format("{} has format version {}, but this release reads only {}",
                                         path, header.format_version, kFormatVersion));
  }
  if (header.checksum != header.compute_checksum()) {
    return {.damage = "is damaged: its header has a wrong checksum"};
  }
  const Bytes records = content.get_slice(sizeof header, content.size() - sizeof header);
  const size_t valid_size = visit_records(records, [](const Frame&) {});
  const size_t synced_size = std::max<size_t>(header.synced_size, sizeof header) - sizeof header;
  StoreFileContent result{header.queue_id, records.get_slice(0, valid_size),
                          records.get_slice(0, std::min(valid_size, synced_size))};
  if (valid_size < synced_size) {
    result.damage = fmt::format("is damaged: {} bytes were synced, but the record at byte {} is {}",
                                header.synced_size, sizeof header + valid_size,
                                content.size() < header.synced_size ? "truncated" : "corrupt");
  }
  return result;
}

StoreFileContent read_store_file(const std::string& path) {
  StoreFileContent content = read_damaged_store_file(path);
  if (content.damage.empty()) return content;
  throw std::runtime_error(fmt::format("{} {}", path, content.damage));
}

FileVersion create_store_file(const std::string& path, uint64_t queue_id, std::string_view records,
                              IfExists if_exists) {
  const std::string directory = std::filesystem::path(path).parent_path();
  std::string temporary_path = fmt::format("{}/{}XXXXXX", directory, kTemporaryPrefix);
  os::FileDescriptor file(::mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file) throw_file_error(errno, path);
  FileVersion version;
  try {
    ::fchmod(file.get(), S_IRUSR | S_IWUSR);  // whatever the umask is
    write_header(file.get(), path, queue_id, sizeof(FileHeader) + records.size());
    write_at_offset(file.get(), path, records, sizeof(FileHeader));
    sync_file(file.get(), path);
    version = read_file_version(file.get(), path);
    version.size_bytes = sizeof(FileHeader) + records.size();
    close_file(std::move(file), path);
    const auto publish = if_exists == IfExists::kReplace ? &::rename : &::link;
    if (publish(temporary_path.c_str(), path.c_str()) != 0) throw_file_error(errno, path);
  } catch (const std::system_error&) {
    ::unlink(temporary_path.c_str());
    throw;
  }
  if (if_exists == IfExists::kFail) ::unlink(temporary_path.c_str());
  sync_directory(directory);
  return version;
}

FileVersion append_to_store_file(const std::string& path, uint64_t queue_id, FileVersion version,
                                 std::string_view records, Sync sync) {
  os::FileDescriptor file = open_file_version(path, O_WRONLY, version);
  write_at_offset(file.get(), path, records, version.size_bytes);
  version.size_bytes += records.size();
  if (sync == Sync::kNow) {
    sync_file(file.get(), path);
    // It reaches the disk with the next sync. Until then the earlier size is a lower bound.
    write_header(file.get(), path, queue_id, version.size_bytes);
  }
  close_file(std::move(file), path);
  return version;
}

void check_file_version(const std::string& path, FileVersion version) {
  open_file_version(path, O_RDONLY, version);
}

uint64_t compute_file_identity(const std::string& path) {
  const struct stat status = read_file_status(open_file(path, O_RDONLY).get(), path);
  const std::array<uint64_t, 3> fields{status.st_ino, static_cast<uint64_t>(status.st_ctim.tv_sec),
                                       static_cast<uint64_t>(status.st_ctim.tv_nsec)};
  return XXH3_64bits(fields.data(), sizeof fields) | 1;  // never 0
}

void revalidate_directory(const std::string& path) { open_file(path, O_RDONLY | O_DIRECTORY); }

void sync_directory(const std::string& path) {
  sync_file(open_file(path + "/.", O_RDONLY).get(), path, &::fsync);
}

}  // namespace banyan

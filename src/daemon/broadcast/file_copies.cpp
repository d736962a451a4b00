#include "daemon/broadcast/file_copies.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <filesystem>

#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/io/temporary_path.hpp"
#include "os/process/shared_libraries.hpp"

namespace banyan {
namespace {

[[noreturn]] void throw_write_error(int error_number, const std::string& path) {
  throw std::system_error(error_number, std::generic_category(), "cannot write to " + path);
}

// They would count towards the peak memory of every rank that the daemon starts.
void drop_resident_pages(ByteSpan shared_bytes) {
  const size_t offset = reinterpret_cast<uintptr_t>(shared_bytes.data()) % ::getpagesize();
  ::madvise(const_cast<uint8_t*>(shared_bytes.data()) - offset, offset + shared_bytes.size(),
            MADV_DONTNEED);
}

void write_file(const std::string& path, const FileContent& content) {
  const os::FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IRWXU));
  if (!file) throw_write_error(errno, path);
  const std::vector<uint64_t>& checksums = content.file.part_checksums;
  for (size_t index = 0; index < checksums.size(); ++index) {
    const ByteSpan part = content.parts.at(index).get_span();
    if (os::compute_checksum(part) != checksums[index]) {
      throw std::runtime_error(
          fmt::format("the copy of '{}' has a wrong checksum", content.file.source_path));
    }
    const int error_number = os::write_fully(file.get(), as_string_view(part));
    if (error_number != 0) throw_write_error(error_number, path);
    drop_resident_pages(part);
  }
}

}  // namespace

std::deque<std::string> list_copy_directories(uint64_t byte_count) {
  std::deque<std::string> paths;
  for (const char* parent : os::kLocalTemporaryDirectories) {
    struct statvfs status {};
    if (::statvfs(parent, &status) == 0 && (status.f_flag & ST_NOEXEC) == 0 &&
        status.f_bavail * status.f_frsize > byte_count && ::access(parent, W_OK) == 0) {
      paths.push_back(fmt::format("{}/banyan-broadcast-{:016x}", parent, os::generate_random_id()));
    }
  }
  return paths;
}

void create_copy_directory(const std::string& path) {
  if (::mkdir(path.c_str(), S_IRWXU) != 0) throw_write_error(errno, path);
}

void check_path_linked_file(const wire::BroadcastFileT& file) {
  std::string problem = "differs from the launcher's";
  try {
    if (os::FilePartReader(file.source_path).compute_part_checksums() == file.part_checksums) {
      return;
    }
  } catch (const std::system_error& error) {
    problem = fmt::format("is unreadable ({})", error.code().message());
  }
  throw std::runtime_error(
      fmt::format("the node's '{}' {}, and no copy can replace a library that is linked by its "
                  "path; link it with -l, or give it a soname",
                  file.source_path, problem));
}

void check_loaded_libraries(const std::string& executable, const std::string& working_directory) {
  const auto directory = std::filesystem::path(executable).parent_path().replace_filename("lib");
  const auto libraries = os::find_shared_libraries(executable, working_directory, directory);
  if (libraries.has_ldd_failed) {
    throw std::runtime_error(fmt::format("ldd cannot load the libraries of '{}' on the node",
                                         std::filesystem::path(executable).filename().string()));
  }
  for (const auto& [name, path] : libraries.paths) {
    const auto copy_path = directory / name;
    if (os::is_path_linked(name) || path == copy_path || !std::filesystem::exists(copy_path)) {
      continue;
    }
    if (os::FilePartReader(path).compute_part_checksums() !=
        os::FilePartReader(copy_path).compute_part_checksums()) {
      throw std::runtime_error(fmt::format(
          "the node's '{}' differs from the launcher's library, and no copy can replace "
          "one in a DT_RPATH; link with -Wl,--enable-new-dtags",
          path));
    }
  }
}

std::vector<Bytes> read_identical_parts(const wire::BroadcastFileT& file, IndexRange parts) {
  try {
    const os::FilePartReader reader(file.source_path);
    // Another user could forge the checksums of a file in a directory such as /tmp.
    if (reader.get_owner_id() != file.owner_id) return {};
    std::vector<Bytes> contents;
    for (uint32_t index = parts.first; index < parts.end; ++index) {
      const Bytes& part = contents.emplace_back(reader.read_part(index));
      if (os::compute_checksum(part.get_span()) != file.part_checksums[index]) return {};
    }
    return contents;
  } catch (const std::system_error&) {
    return {};
  }
}

void write_file_copies(const std::string& directory, const std::vector<FileContent>& contents) {
  for (const FileContent& content : contents) {
    std::filesystem::path first_path;
    for (const std::string& copy_path : content.file.copy_paths) {
      std::filesystem::path path = directory;
      for (const auto& name : std::filesystem::path(copy_path)) {
        if (path != directory) std::filesystem::create_directory(path);
        path /= name;
      }
      if (first_path.empty()) {
        write_file(path, content);
        first_path = path;
      } else {
        std::filesystem::create_hard_link(first_path, path);
      }
    }
    for (const std::string& link_path : content.file.link_paths) {
      std::filesystem::create_symlink(content.file.file_name,
                                      std::filesystem::path(directory) / link_path);
    }
  }
}

}  // namespace banyan

#include "os/io/protected_files.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {
namespace {

// A tree file is private, and starts with these two fields in every format version.
bool is_tree_file(const std::string& path) {
  struct stat status {};
  if (::stat(path.c_str(), &status) != 0 || !S_ISREG(status.st_mode) ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return false;
  }
  const FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  std::array<char, 64> buffer{};
  const ssize_t size = ::read(file.get(), buffer.data(), buffer.size());
  const std::string_view text(buffer.data(), std::max<ssize_t>(size, 0));
  return text.starts_with('{') && text.find(R"("format_version")") != std::string_view::npos &&
         text.find(R"("key")") != std::string_view::npos;
}

}  // namespace

std::optional<std::string> describe_protected_file(const std::string& path) {
  if (is_tree_file(path)) return "the tree file " + path;
  std::error_code error;
  const std::string real_path = std::filesystem::is_symlink(path, error)
                                    ? std::filesystem::canonical(path, error).string()
                                    : path;
  for (const std::string_view suffix : {".log", ".log.1"}) {
    if (real_path.ends_with(suffix) &&
        is_tree_file(real_path.substr(0, real_path.size() - suffix.size()))) {
      return "the tree's event log " + real_path;
    }
  }
  return std::nullopt;
}

}  // namespace banyan::os

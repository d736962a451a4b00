#include "spawn/key_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>

#include <stdexcept>
#include <system_error>

#include "os/io.hpp"

namespace banyan::spawn {

std::vector<uint8_t> read_key_file(const std::string& path) {
  const auto make_error = [&](const std::string& cause) {
    return std::runtime_error(fmt::format("key file {}: {}", path, cause));
  };
  // O_NONBLOCK: opening a FIFO would otherwise wait for a writer.
  const os::FileDescriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK));
  struct stat status {};
  if (!file || ::fstat(file.get(), &status) != 0) {
    throw make_error(std::generic_category().message(errno));
  }
  if (!S_ISREG(status.st_mode)) throw make_error("not a regular file");
  if ((status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw make_error(fmt::format("permissions {:04o} give group or others access; run chmod 600",
                                 status.st_mode & ALLPERMS));
  }
  if (static_cast<size_t>(status.st_size) > kMaxKeyFileSize) {
    throw make_error(fmt::format("too long: the limit is {} bytes", kMaxKeyFileSize));
  }
  std::string contents = os::read_to_end(file.get());
  contents.erase(contents.find_last_not_of("\r\n") + 1);
  if (contents.size() < kMinKeyFileSize) {
    throw make_error(fmt::format("too short: {} bytes, but at least {} are required",
                                 contents.size(), kMinKeyFileSize));
  }
  return {contents.begin(), contents.end()};
}

}  // namespace banyan::spawn

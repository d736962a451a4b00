#include "spawn/key_file.hpp"

#include <fmt/format.h>

#include <stdexcept>

#include "os/io/io.hpp"

namespace banyan::spawn {

std::vector<uint8_t> read_key_file(const std::string& path) {
  const auto make_error = [&](const std::string& cause) {
    return std::runtime_error(fmt::format("key file {}: {}", path, cause));
  };
  std::string contents;
  try {
    contents = os::read_private_file(path, kMaxKeyFileSize);
  } catch (const std::runtime_error& error) {
    throw make_error(error.what());
  }
  contents.erase(contents.find_last_not_of("\r\n") + 1);
  if (contents.size() < kMinKeyFileSize) {
    throw make_error(fmt::format("too short: {} bytes, but at least {} are required",
                                 contents.size(), kMinKeyFileSize));
  }
  return {contents.begin(), contents.end()};
}

}  // namespace banyan::spawn

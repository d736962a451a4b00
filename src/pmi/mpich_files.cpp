#include "pmi/mpich_files.hpp"

#include <fmt/format.h>

#include <charconv>

#include "wire/frame.hpp"

namespace banyan::pmi {

std::vector<std::string> get_named_files(std::string_view kvs_name, uint32_t node_id) {
  const uint32_t world_id = hash_type_name(kvs_name);  // FNV-1a
  return {fmt::format("/dev/shm/mpich_shm_{:x}_{}", world_id, node_id),
          fmt::format("/dev/shm/mpich_vci_{:x}_{}", world_id, node_id)};
}

std::optional<std::string> find_published_file(std::string_view value) {
  // The value is a path from mkstemp and its NUL, in hexadecimal.
  constexpr std::string_view kPrefix = "/dev/shm/mpich_shar_tmp";
  constexpr size_t kPathSize = kPrefix.size() + 6;
  if (value.size() < 2 * kPathSize || !value.substr(2 * kPathSize).starts_with("00")) {
    return std::nullopt;
  }
  std::string path;
  for (size_t offset = 0; offset < 2 * kPathSize; offset += 2) {
    uint8_t byte = 0;
    std::from_chars(&value[offset], &value[offset + 2], byte, 16);
    if (path.size() >= kPrefix.size() && std::isalnum(byte) == 0) return std::nullopt;
    path += static_cast<char>(byte);
  }
  return path.starts_with(kPrefix) ? std::optional(path) : std::nullopt;
}

}  // namespace banyan::pmi

#include "pmi/mpich_files.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "wire/frame.hpp"

namespace banyan::pmi {

std::vector<std::string> get_named_files(std::string_view kvs_name, uint32_t node_id) {
  const uint32_t world_id = hash_type_name(kvs_name);  // FNV-1a
  return {fmt::format("/dev/shm/mpich_shm_{:x}_{}", world_id, node_id),
          fmt::format("/dev/shm/mpich_vci_{:x}_{}", world_id, node_id)};
}

std::optional<std::string> find_published_file(std::string_view value) {
  // The value is a path from mkstemp in hexadecimal, with or without its NUL.
  constexpr size_t kSuffixSize = 6;
  if (!value.starts_with("2F")) return std::nullopt;
  std::string path;
  for (; value.size() >= 2 && !value.starts_with("00"); value.remove_prefix(2)) {
    uint8_t byte = 0;
    std::from_chars(value.begin(), value.begin() + 2, byte, 16);
    path += static_cast<char>(byte);
  }
  const auto is_alphanumeric = [](uint8_t character) { return std::isalnum(character) != 0; };
  for (const std::string_view prefix : {"/dev/shm/mpich_shar_tmp", "/dev/shm/Intel_MPI_"}) {
    if (path.size() == prefix.size() + kSuffixSize && path.starts_with(prefix) &&
        std::all_of(path.end() - kSuffixSize, path.end(), is_alphanumeric)) {
      return path;
    }
  }
  return std::nullopt;
}

}  // namespace banyan::pmi

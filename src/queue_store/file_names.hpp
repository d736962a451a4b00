// The names of the queue store's files (docs/queue-store.md).
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace banyan {

// KIND-NUMBER-NUMBER...: the generation, and then as far as the kind has them the file number, the
// last order, and the submission id.
struct StoreFileName {
  std::string kind;
  std::vector<uint64_t> numbers;
  std::string path;
};

std::optional<StoreFileName> parse_store_file_name(const std::filesystem::path& path);
// In ascending order of their numbers. A final snapshot follows the jobs file of the same root.
std::vector<StoreFileName> list_store_files(const std::string& directory,
                                            const std::set<std::string_view>& kinds);

}  // namespace banyan

#include "queue_store/file_names.hpp"

#include <algorithm>
#include <charconv>
#include <map>

namespace banyan {
namespace {

namespace fs = std::filesystem;

const std::map<std::string, size_t> kNumberCounts{{"tree", 1},    {"stop", 1},    {"jobs", 2},
                                                  {"final", 2},   {"results", 2}, {"submission", 4},
                                                  {"identity", 2}};

}  // namespace

std::optional<StoreFileName> parse_store_file_name(const fs::path& path) {
  const std::string text = path.filename();
  StoreFileName name{.kind = text.substr(0, text.find('-')), .path = path};
  const char* const end = text.data() + text.size();
  for (const char* position = text.data() + name.kind.size(); position != end;) {
    const auto result = std::from_chars(position + 1, end, name.numbers.emplace_back());
    if (*position != '-' || result.ec != std::errc{}) return std::nullopt;
    position = result.ptr;
  }
  const auto count = kNumberCounts.find(name.kind);
  if (count == kNumberCounts.end() || count->second != name.numbers.size()) return std::nullopt;
  return name;
}

std::vector<StoreFileName> list_store_files(const std::string& directory,
                                            const std::set<std::string_view>& kinds) {
  std::vector<StoreFileName> names;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    auto name = parse_store_file_name(entry.path());
    if (name && kinds.contains(name->kind)) names.push_back(std::move(*name));
  }
  std::ranges::sort(names, {}, [](const StoreFileName& name) {
    return std::pair(name.numbers, name.kind == "final");
  });
  return names;
}

}  // namespace banyan

#include "cli/host_list.hpp"

#include <array>
#include <cerrno>
#include <fstream>
#include <span>
#include <system_error>
#include <unordered_map>

#include "cli/host_pattern.hpp"
#include "cli/usage_error.hpp"
#include "core/base/types.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kMaxHostFileSize = size_t{256} << 20;
constexpr std::string_view kByteOrderMark = "\xEF\xBB\xBF";

class HostListBuilder {
 public:
  void add_pattern(const HostPattern& pattern) {
    for (const std::string& name : pattern.names) add_host(name, pattern.slot_count);
  }

  HostList take_hosts(std::string_view source_name) {
    if (hosts_.empty()) throw UsageError("{} contains no host", source_name);
    return std::move(hosts_);
  }

 private:
  void add_host(const std::string& name, std::optional<uint32_t> slot_count) {
    const auto [entry, is_new] = indexes_.try_emplace(name, hosts_.size());
    if (is_new) {
      if (hosts_.size() == kMaxNodeCount) {
        throw UsageError("there are more than the limit of {} hosts", kMaxNodeCount);
      }
      hosts_.push_back({name, slot_count});
      return;
    }
    Host& host = hosts_[entry->second];
    host.slot_count = host.slot_count.value_or(1) + slot_count.value_or(1);
    if (host.slot_count > kMaxRanksPerNode) {
      throw UsageError("host {} has more than the limit of {} slots", name, kMaxRanksPerNode);
    }
  }

  HostList hosts_;
  std::unordered_map<std::string, size_t> indexes_;
};

// Applies "slots=N" and "max_slots=N". The latter is also the default slot count.
void apply_attributes(std::span<const std::string_view> attributes, HostPattern& pattern) {
  std::optional<uint32_t> max_slot_count;
  for (const std::string_view attribute : attributes) {
    const std::string_view value = attribute.substr(attribute.find('=') + 1);
    if (attribute.starts_with("slots=")) {
      if (pattern.slot_count) throw UsageError("the slot count is given twice");
      pattern.slot_count = parse_slot_count(value);
    } else if (attribute.starts_with("max_slots=") || attribute.starts_with("max-slots=")) {
      max_slot_count = parse_slot_count(value);
    } else {
      throw UsageError("expected slots=N or max_slots=N after the host, found {:?}", attribute);
    }
  }
  if (!max_slot_count) return;
  if (!pattern.slot_count) pattern.slot_count = max_slot_count;
  if (pattern.slot_count > max_slot_count) {
    throw UsageError("the slot count exceeds max_slots={}", *max_slot_count);
  }
}

void parse_line(std::string_view line, HostListBuilder& builder) {
  if (line.starts_with(kByteOrderMark)) line.remove_prefix(kByteOrderMark.size());
  const auto fields = split_fields(line.substr(0, line.find('#')), " \t");
  if (fields.empty()) return;
  for (const std::string_view entry : split_fields(fields.front(), ",")) {
    HostPattern pattern = parse_host_pattern(entry);
    apply_attributes(std::span(fields).subspan(1), pattern);
    builder.add_pattern(pattern);
  }
}

// Removes the first line and its terminator (LF, CRLF or CR) from `text`.
std::string_view take_line(std::string_view& text) {
  const std::string_view line = text.substr(0, text.find_first_of("\r\n"));
  text.remove_prefix(line.size());
  if (text.starts_with('\r')) text.remove_prefix(1);
  if (text.starts_with('\n')) text.remove_prefix(1);
  return line;
}

}  // namespace

HostList parse_host_list(std::string_view text) {
  HostListBuilder builder;
  for (const std::string_view entry : split_fields(text, ", \t\r\n")) {
    builder.add_pattern(parse_host_pattern(entry));
  }
  return builder.take_hosts("the list");
}

HostList parse_host_file(std::string_view content, std::string_view file_name) {
  if (content.find('\0') != std::string_view::npos) {
    throw UsageError("{} contains NUL bytes; save it as UTF-8 text", file_name);
  }
  HostListBuilder builder;
  for (size_t line_number = 1; !content.empty(); ++line_number) {
    try {
      parse_line(take_line(content), builder);
    } catch (const UsageError& error) {
      throw UsageError("{}:{}: {}", file_name, line_number, error.what());
    }
  }
  return builder.take_hosts(file_name);
}

HostList read_host_file(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content;
  std::array<char, 65536> buffer{};
  while (file.read(buffer.data(), buffer.size()).gcount() > 0) {
    content.append(buffer.data(), static_cast<size_t>(file.gcount()));
    if (content.size() >= kMaxHostFileSize) {
      throw UsageError("{} reaches the limit of {} MiB", path, kMaxHostFileSize >> 20);
    }
  }
  if (!file.eof()) {
    throw UsageError("cannot read {}: {}", path, std::generic_category().message(errno));
  }
  return parse_host_file(content, path);
}

}  // namespace banyan::cli

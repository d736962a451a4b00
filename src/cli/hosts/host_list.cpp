#include "cli/hosts/host_list.hpp"

#include <span>
#include <unordered_map>

#include "cli/hosts/host_pattern.hpp"
#include "cli/parsing/text_file.hpp"
#include "cli/usage_error.hpp"

namespace banyan::cli {
namespace {

class HostListBuilder {
 public:
  void add_pattern(const HostPattern& pattern, uint32_t max_slot_count = kMaxRanksPerNode) {
    for (const std::string& name : pattern.names) {
      add_host({name, pattern.slot_count, max_slot_count});
    }
  }

  HostList take_hosts(std::string_view source_name) {
    if (hosts_.empty()) throw UsageError("{} contains no host", source_name);
    return std::move(hosts_);
  }

 private:
  void add_host(const Host& added) {
    const auto& [name, slot_count, max_slot_count] = added;
    const auto [entry, is_new] = indexes_.try_emplace(name, hosts_.size());
    if (is_new) {
      if (hosts_.size() == kMaxNodeCount) {
        throw UsageError("there are more than the limit of {} hosts", kMaxNodeCount);
      }
      hosts_.push_back(added);
      return;
    }
    Host& host = hosts_[entry->second];
    host.slot_count = host.slot_count.value_or(1) + slot_count.value_or(1);
    host.max_slot_count = std::min(host.max_slot_count + max_slot_count, kMaxRanksPerNode);
    if (host.slot_count > kMaxRanksPerNode) {
      throw UsageError("host {} has more than the limit of {} slots", name, kMaxRanksPerNode);
    }
  }

  HostList hosts_;
  std::unordered_map<std::string, size_t> indexes_;
};

// Applies "slots=N", and returns the N of "max_slots=N", which is also the default slot count.
uint32_t apply_attributes(std::span<const std::string_view> attributes, HostPattern& pattern) {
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
  if (!max_slot_count) return kMaxRanksPerNode;
  if (!pattern.slot_count) pattern.slot_count = max_slot_count;
  if (pattern.slot_count > max_slot_count) {
    throw UsageError("the slot count exceeds max_slots={}", *max_slot_count);
  }
  return *max_slot_count;
}

void parse_line(std::string_view line, HostListBuilder& builder) {
  const auto fields = split_fields(line.substr(0, line.find('#')), " \t");
  if (fields.empty()) return;
  for (const std::string_view entry : split_fields(fields.front(), ",")) {
    HostPattern pattern = parse_host_pattern(entry);
    const uint32_t max_slot_count = apply_attributes(std::span(fields).subspan(1), pattern);
    builder.add_pattern(pattern, max_slot_count);
  }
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
  HostListBuilder builder;
  parse_lines(content, file_name, [&](std::string_view line) { parse_line(line, builder); });
  return builder.take_hosts(file_name);
}

HostList read_host_file(const std::string& path) {
  return parse_host_file(read_text_file(path), path);
}

}  // namespace banyan::cli

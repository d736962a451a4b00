#include "cli/hosts/host_list.hpp"

#include <algorithm>
#include <asio/ip/host_name.hpp>
#include <span>
#include <unordered_map>

#include "cli/text/host_pattern.hpp"
#include "cli/text/text_file.hpp"
#include "cli/text/usage_error.hpp"
#include "core/launch/host_name.hpp"

namespace banyan::cli {
namespace {

class HostListBuilder {
 public:
  void add_pattern(const HostPattern& pattern, uint32_t max_slot_count = kMaxRanksPerNode) {
    for (const std::string& name : pattern.names) {
      add_host({name, pattern.slot_count, max_slot_count});
    }
  }

  HostList take_hosts() { return std::move(hosts_); }

 private:
  void add_host(const Host& added) {
    const auto [entry, is_new] =
        indexes_.try_emplace(normalize_host_entry(added.name), hosts_.size());
    if (is_new && hosts_.size() == kMaxNodeCount) {
      throw UsageError("there are more than the limit of {} hosts", kMaxNodeCount);
    }
    Host& host = is_new ? hosts_.emplace_back(added) : hosts_[entry->second];
    host.entries.push_back({entry_count_++, added.slot_count.value_or(1)});
    if (is_new) return;
    host.slot_count = host.slot_count.value_or(1) + added.slot_count.value_or(1);
    host.max_slot_count = std::min(host.max_slot_count, added.max_slot_count);
    if (host.slot_count > kMaxRanksPerNode) {
      throw UsageError("host {} has more than the limit of {} slots", host.name, kMaxRanksPerNode);
    }
    if (host.slot_count > host.max_slot_count) {
      throw UsageError("the entries of host {} add up to {} slots, which exceeds max_slots={}",
                       host.name, *host.slot_count, host.max_slot_count);
    }
  }

  uint32_t entry_count_ = 0;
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
      if (max_slot_count) throw UsageError("max_slots is given twice");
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
  size_t list_size = 1;  // a blank may follow a comma
  while (list_size < fields.size() && fields[list_size - 1].ends_with(',')) ++list_size;
  const std::string_view list(fields.front().begin(), fields[list_size - 1].end());
  for (const std::string_view entry : split_fields(list, ", \t")) {
    HostPattern pattern = parse_host_pattern(entry);
    const uint32_t max_slot_count = apply_attributes(std::span(fields).subspan(list_size), pattern);
    builder.add_pattern(pattern, max_slot_count);
  }
}

HostList parse_list_entries(std::string_view text) {
  HostListBuilder builder;
  for (const std::string_view entry : split_fields(text, ", \t\r\n")) {
    builder.add_pattern(parse_host_pattern(entry));
  }
  return builder.take_hosts();
}

HostList parse_file_entries(std::string_view content, std::string_view file_name) {
  HostListBuilder builder;
  parse_lines(content, file_name, [&](std::string_view line) { parse_line(line, builder); });
  return builder.take_hosts();
}

HostList require_hosts(HostList hosts, std::string_view source_name) {
  if (hosts.empty()) throw UsageError("{} contains no host", source_name);
  return hosts;
}

bool is_path(std::string_view text) { return text.find('/') != std::string_view::npos; }

}  // namespace

HostList parse_host_list(std::string_view text) {
  return require_hosts(parse_list_entries(text), "the list");
}

HostList parse_host_file(std::string_view content, std::string_view file_name) {
  return require_hosts(parse_file_entries(content, file_name), file_name);
}

HostList read_host_file(const std::string& path) {
  return parse_host_file(read_text_file(path), path);
}

HostList read_host_list_or_file(const std::string& text) {
  return is_path(text) ? read_host_file(text) : parse_host_list(text);
}

HostList set_host_aliases(HostList hosts, const std::string& launch_host) {
  std::erase_if(hosts, [](const Host& host) { return host.is_alias; });
  std::vector<std::string> aliases{launch_host, "localhost", "::1"};
  if (std::ranges::any_of(aliases,
                          [&](const std::string& name) { return contains_host(hosts, name); })) {
    aliases.emplace_back(kAnyLoopbackHost);
  } else if (std::ranges::none_of(hosts, is_loopback_host, &Host::name)) {
    return hosts;
  }
  for (const std::string& name : aliases) hosts.push_back({.name = name, .is_alias = true});
  return hosts;
}

HostList read_excluded_hosts(const std::string& text) {
  return set_host_aliases(
      is_path(text) ? parse_file_entries(read_text_file(text), text) : parse_list_entries(text),
      asio::ip::host_name());
}

bool contains_host(const HostList& hosts, std::string_view entry) {
  return std::ranges::any_of(hosts, [&](const Host& host) {
    return host.name == kAnyLoopbackHost ? is_loopback_host(entry) : is_same_host(host.name, entry);
  });
}

}  // namespace banyan::cli

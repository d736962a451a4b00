// Host lists and host files. docs/command-line.md gives the syntax. Errors are UsageErrors.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/types.hpp"

namespace banyan::cli {

struct Host {
  std::string name;                            // [user@]host; an IPv6 address has no brackets
  std::optional<uint32_t> slot_count;          // absent if the host is listed once, without a count
  uint32_t max_slot_count = kMaxRanksPerNode;  // limits --ppn and --oversubscribe

  bool operator==(const Host&) const = default;
};

// Distinct hosts, in the order of their first entries. The slots of repeated entries add up.
using HostList = std::vector<Host>;

// For example "node[001-100],gpu7:4".
HostList parse_host_list(std::string_view text);

// `file_name` is for error messages.
HostList parse_host_file(std::string_view content, std::string_view file_name);
HostList read_host_file(const std::string& path);

}  // namespace banyan::cli

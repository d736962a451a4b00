// Host lists and host files. docs/command-line.md gives the syntax. Errors are UsageErrors.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "core/base/types.hpp"

namespace banyan::cli {

// One occurrence of a host in a list or file.
struct HostEntry {
  uint32_t index = 0;  // among all entries of the list
  uint32_t slot_count = 1;
};

struct Host {
  std::string name;                            // [user@]host; an IPv6 address has no brackets
  std::optional<uint32_t> slot_count;          // absent if the host is listed once, without a count
  uint32_t max_slot_count = kMaxRanksPerNode;  // limits --ppn and --oversubscribe
  std::vector<HostEntry> entries;
  std::optional<uint32_t> cpu_count;  // see add_cpu_counts
  bool is_alias = false;              // set_host_aliases has added it

  // Ignores `entries`, cpu_count and is_alias.
  bool operator==(const Host& other) const {
    return name == other.name && slot_count == other.slot_count &&
           max_slot_count == other.max_slot_count;
  }
};

// Distinct hosts, in the order of their first entries. The slots of repeated entries add up.
using HostList = std::vector<Host>;

// For example "node[001-100],gpu7:4".
HostList parse_host_list(std::string_view text);

// `file_name` is for error messages.
HostList parse_host_file(std::string_view content, std::string_view file_name);
HostList read_host_file(const std::string& path);

// As in srun, `text` is the path of a host file if it contains a slash, and otherwise a list.
HostList read_host_list_or_file(const std::string& text);

// Adds all names of launch_host, such as localhost, if `hosts` has one. Removes earlier aliases.
// An address such as 127.0.0.1 does not add the others of its range, which label separate nodes.
HostList set_host_aliases(HostList hosts, const std::string& launch_host);

// As read_host_list_or_file, for --exclude: the list may be empty, and has all names of this
// machine if it has one.
HostList read_excluded_hosts(const std::string& text);

// Compares as is_same_host does.
bool contains_host(const HostList& hosts, std::string_view entry);

}  // namespace banyan::cli

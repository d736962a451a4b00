// The text that names the hosts of a failed launch.
#pragma once

#include <string>
#include <vector>

namespace banyan {

struct HostFailure {
  std::string host;
  std::string cause;
};

inline std::string describe_spawn_failure(const std::string& cause) {
  return "cannot start the daemon: " + cause;
}

// "host gpu7" or "hosts node[001-100], gpu7". Omits repeated hosts.
std::string describe_hosts(const std::vector<std::string>& hosts, size_t max_range_count);

// One line with the cause of `first`, the hosts of `failures` whose causes differ from it only in
// the host name, and then the other hosts of `failures`, which includes `first`.
std::string describe_failures(const HostFailure& first, const std::vector<HostFailure>& failures);

}  // namespace banyan

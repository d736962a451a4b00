#pragma once

#include <algorithm>
#include <ranges>
#include <string>
#include <vector>

#include "core/launch/host_name.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

// The host of each of the job's nodes, without a user name.
inline std::vector<std::string> list_job_hosts(const wire::JobSpecT& job) {
  std::vector<std::string> hosts;
  for (const auto entry : std::views::split(job.host_names, ',')) {
    std::string host;
    std::ranges::copy(entry, std::back_inserter(host));
    hosts.emplace_back(strip_user_name(host));
  }
  return hosts;
}

}  // namespace banyan

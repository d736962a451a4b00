#pragma once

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
    hosts.emplace_back(strip_user_name(std::string(entry.begin(), entry.end())));
  }
  return hosts;
}

}  // namespace banyan

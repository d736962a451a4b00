#pragma once

#include <string>
#include <vector>

#include "core/base/host_list_encoding.hpp"
#include "core/launch/host_name.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

// The host of each of the job's nodes, without a user name.
inline std::vector<std::string> list_job_hosts(const wire::JobSpecT& job) {
  std::vector<std::string> hosts = decode_host_list(job.host_names);
  for (std::string& host : hosts) host.erase(0, host.size() - strip_user_name(host).size());
  return hosts;
}

}  // namespace banyan

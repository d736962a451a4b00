#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/placement.hpp"
#include "core/base/scheduler.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

// What the command line says about a job.
struct JobRequest {
  std::vector<std::string> arguments;  // the program, then its arguments
  wire::FailurePolicy failure_policy = wire::FailurePolicy::Auto;
  wire::FenceData fence_data = wire::FenceData::Collect;
  uint64_t store_limit_bytes = 0;  // 0: the default
  Duration time_limit{};           // 0: none
};

// Whether a variable identifies a rank of an enclosing job, so that ranks must not inherit it.
bool is_identity_variable(std::string_view name);

// Adds a random job id and the launcher's environment and working directory.
wire::JobSpecT make_job_spec(const JobRequest& request, const Placement& placement);

}  // namespace banyan::cli

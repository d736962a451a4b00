// The part of `banyan status` that --ranks and --stacks add to a job.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <span>
#include <string>

#include "wire/rank_status_generated.h"

namespace banyan::cli {

// `hosts` is indexed by node. With stacks, the length does not depend on the job's size.
std::string format_job_ranks(const wire::JobRanksT& job, std::span<const std::string> hosts);

// Adds `ranks` and `stacks` to `result`.
void add_job_ranks(const wire::JobRanksT& job, std::span<const std::string> hosts,
                   nlohmann::ordered_json& result);

}  // namespace banyan::cli

#pragma once

#include <string>

#include "cli/resident/tree_client.hpp"

namespace banyan::cli {

// In the order of submission.
std::vector<wire::JobSummaryT> fetch_jobs(TreeClient& tree);

// `banyan jobs`: the queued, running and finished jobs, in the order of submission.
int execute_jobs_command(const std::string& tree_path, bool is_json);

}  // namespace banyan::cli

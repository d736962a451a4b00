#pragma once

#include <string>

namespace banyan::cli {

// `banyan jobs`: the queued, running and finished jobs, in the order of submission.
int execute_jobs_command(const std::string& tree_path, bool is_json);

}  // namespace banyan::cli

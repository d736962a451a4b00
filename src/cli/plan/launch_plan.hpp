#pragma once

#include <vector>

#include "cli/request/job_request.hpp"
#include "cli/stdio/output_files.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

struct LaunchPlan {
  wire::TreeSpecT tree;                  // for a resident tree, without options
  std::optional<std::string> root_host;  // of a resident tree
  std::vector<JobPlan> jobs;             // indexed by member; all have the same time limit
  bool is_ensemble = false;
  TimeLimit time_limit;  // includes the wait for the readers of FIFOs
  LineOptions line_options;
  OutputFiles output_files;
};

}  // namespace banyan::cli

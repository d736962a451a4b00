// A job has the launcher's environment, in which some variables describe the launch host: its GPUs,
// its temporary directory, its name. NodeEnvironment replaces them by those of the daemon's node.
#pragma once

#include <string>
#include <vector>

#include "daemon/rank_environment/gpu_devices.hpp"
#include "wire/job_spec_generated.h"
#include "wire/launch_generated.h"

namespace banyan {

struct NodeEnvironment {
  // Returns job.environment for this node. The variables that options have set are unchanged.
  std::vector<std::string> make_job_environment(const wire::JobSpecT& job) const;

  std::string host_name;
  // Of a daemon without a login: NAME=VALUE to set and NAME to remove. They come from the node of a
  // rank that has started the tree, and then from the daemon's Slurm step.
  std::vector<std::string> inherited_changes;
  // The environment of a daemon that ssh or an agent has started.
  std::vector<std::string> login_variables;
  GpuScope gpu_scope;
};

// That of the calling daemon.
NodeEnvironment get_node_environment(const wire::TicketT& ticket);

}  // namespace banyan

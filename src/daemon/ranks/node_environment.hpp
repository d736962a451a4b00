// A job has the launcher's environment, in which some variables describe the launch host: its GPUs,
// its temporary directory, its name. NodeEnvironment replaces them by those of the daemon's node.
#pragma once

#include <string>
#include <vector>

#include "wire/job_spec_generated.h"
#include "wire/launch_generated.h"

namespace banyan {

struct NodeEnvironment {
  // Returns job.environment for this node. The variables that options have set are unchanged.
  std::vector<std::string> make_job_environment(const wire::JobSpecT& job) const;

  std::string host_name;
  // Of a daemon in a Slurm step, as in wire::Ticket.
  std::vector<std::string> step_variables;
  // The environment of a daemon that ssh or an agent has started.
  std::vector<std::string> login_variables;
};

// That of the calling daemon.
NodeEnvironment get_node_environment(const wire::TicketT& ticket);

}  // namespace banyan

// What a Slurm job's variables say about ranks, beyond its hosts and slots.
#pragma once

#include "cli/inherited/setting_table.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Where `request` gives none, sets the counts of ranks and nodes that a script has changed in the
// variables, the hosts of each program in a heterogeneous job, and the CPUs and GPUs of ranks.
// tree_hosts has the host of each node of a resident tree, and is empty for a cold launch. If they
// are the allocation's, lowers their slots to what the ranks' CPUs allow. Throws UsageError.
void apply_slurm_counts(Environment environment, RunRequest& request, HostList& tree_hosts);

}  // namespace banyan::cli

// What a Slurm job's variables say about ranks, beyond its hosts and slots.
#pragma once

#include "cli/inherited/setting_table.hpp"
#include "cli/request/run_request.hpp"

namespace banyan::cli {

// Where `request` gives none, sets the counts of ranks and nodes that a script has changed in the
// variables, the hosts of each program in a heterogeneous job, and the CPUs of bound ranks. Throws
// UsageError, which names the variable.
void apply_slurm_counts(Environment environment, RunRequest& request);

// Whether the caller is in a Slurm job that a banyan rank has submitted. sbatch passes on the
// rank's variables, also those that describe its job as a Slurm step.
bool is_submitted_by_rank(Environment environment);

}  // namespace banyan::cli

// The info keys of MPI_Comm_spawn (docs/child-jobs.md).
#pragma once

#include <map>
#include <string>

#include "core/job/job_table.hpp"
#include "wire/child_job_generated.h"

namespace banyan::pmi {

using SpawnInfo = std::map<std::string, std::string>;

// Applies `wdir`, `path`, `host`, `hosts` and `hostfile` to request.programs[program_index], and
// ignores other keys. Sets request.error if a value is invalid. request.rank is a rank of `parent`.
void apply_spawn_info(const Job& parent, const SpawnInfo& info, size_t program_index,
                      wire::SpawnRequestT& request);

}  // namespace banyan::pmi

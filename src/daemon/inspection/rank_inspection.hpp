#pragma once

#include "core/job/rank_host.hpp"
#include "daemon/spawn_pool.hpp"

namespace banyan {

// Adds the state, program_pid and, with has_stacks, the stack of each entry that has a pid. That
// runs in spawn_pool, because /proc can block on a process that hangs in a file system.
void inspect_processes(SpawnPool& spawn_pool, std::vector<RankProcess> processes, bool has_stacks,
                       RankHost::InspectionCompletion completion);

}  // namespace banyan

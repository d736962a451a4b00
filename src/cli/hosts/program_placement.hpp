// The placement of a job in which programs have their own hosts, nodes or ranks per node:
//
// 1. A program with hosts runs on them, also beside other programs.
// 2. In program order, one with another placement option takes the next nodes without ranks, as a
//    component of srun does.
// 3. The remaining programs are placed like one program, in the slots that step 1 leaves free.
#pragma once

#include "cli/hosts/placement.hpp"

namespace banyan::cli {

// Returns each member's ranks on `nodes`, to which it appends those of further hosts that programs
// name. Throws UsageError.
std::vector<RankMap> map_programs(std::vector<Host>& nodes, const PlacementRequest& request);

}  // namespace banyan::cli

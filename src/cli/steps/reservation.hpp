// The slots in which a launcher runs its job as a step, because a script of `--reserve` started it.
#pragma once

#include "cli/resident/tree_file.hpp"
#include "core/topology/job_map.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

struct Reservation {
  // Returns `description` as that of a tree which has only the reserved slots.
  wire::TreeDescriptionT restrict_description(wire::TreeDescriptionT description) const;

  JobId run_id = 0;
  JobMap map;
  TreeFile tree;
};

// `path` is the value of kReservationVariable. Throws std::runtime_error.
Reservation read_reservation(const std::string& path);

}  // namespace banyan::cli

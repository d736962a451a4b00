// The slots in which a launcher runs its job as a step, because a script of `--reserve` started it.
#pragma once

#include "cli/request/run_request.hpp"
#include "cli/resident/tree_file.hpp"
#include "core/topology/job_map.hpp"
#include "wire/resident_generated.h"

namespace banyan::cli {

struct Reservation {
  // Returns `description` as that of a tree which has only the reserved slots.
  wire::TreeDescriptionT restrict_description(wire::TreeDescriptionT description) const;
  // Gives a step the member's settings for which it has no option.
  void apply_member_settings(RunRequest& request) const;
  // Makes `job` a step of the member.
  void attach_step(const RunRequest& request, wire::JobSpecT& job) const;

  JobId run_id = 0;
  JobMap map;
  TreeFile tree;
  wire::JobSpecT member;
  std::vector<pid_t> signal_sender_pids;
};

// `path` is the value of kReservationVariable. Throws std::runtime_error.
Reservation read_reservation(const std::string& path);

}  // namespace banyan::cli

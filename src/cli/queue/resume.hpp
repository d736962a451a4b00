#pragma once

#include "cli/resident/commands.hpp"

namespace banyan::cli {

// For `start --resume`: makes sure that the queue's last tree has ended and has no ranks left, and
// reads its jobs. It only adds a claim to the store. With assumes_ended, silent hosts count as
// ended. Throws UsageError if there is no usable queue, and std::runtime_error if that tree may be
// running.
ResumedQueue load_resumed_queue(const std::string& tree_path, bool assumes_ended);

}  // namespace banyan::cli

#pragma once

#include "core/stored_queue/stored_queue.hpp"

namespace banyan::cli {

// If this process runs in a scheduler's allocation, the jobs that were submitted in another one get
// the variables that describe this one.
void move_to_current_allocation(StoredQueue& queue);

}  // namespace banyan::cli

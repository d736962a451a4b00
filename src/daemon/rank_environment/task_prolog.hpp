#pragma once

#include <stop_token>
#include <string>

#include "os/process/descriptor_slots.hpp"

namespace banyan {

// Runs the program on each line of `paths` with the environment, directory and stderr of `rank`,
// and blocks until it exits. As in srun, applies its lines "export NAME=VALUE" and "unset NAME" to
// `rank`, and writes the text of "print TEXT" to the rank's stdout. Throws std::runtime_error if
// one fails, or is killed because of `stop_token`.
void run_task_prologs(const std::string& paths, os::ProcessOptions& rank,
                      os::DescriptorSlots& slots, const std::stop_token& stop_token);

}  // namespace banyan

// Detached jobs with dependencies and priorities, while roots crash and whole trees lose power or
// stop with --keep-queue. Each next tree resumes the queue from a simulated disk.
#pragma once

#include "simulation/context.hpp"

namespace banyan::simulation::admission {

// With has_disk_faults, writes fail and stall, and later roots may lack the disk.
SimulationResult run_resume_simulation(uint64_t seed, TraceLevel trace_level, bool has_disk_faults);

}  // namespace banyan::simulation::admission

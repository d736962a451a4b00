#pragma once

#include "core/topology/job_map.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// Describes the job to the OpenPMIx library, and allows the local ranks to connect. Throws
// std::runtime_error.
void register_job(const wire::pmi::StartServerT& job, const JobMap& map,
                  const std::string& host_name);

}  // namespace banyan::pmi

#pragma once

#include "core/topology/job_map.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The job of `spec` as seen from `node`, without what only the job's own servers know. Throws
// std::system_error.
wire::pmi::JobDescriptionT describe_job(const wire::JobSpecT& spec, const JobMap& map,
                                        NodeIndex node);

}  // namespace banyan::pmi

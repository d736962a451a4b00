#pragma once

#include "core/topology/job_map.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// By node id. PMIx identifies a node by its name, so further nodes on one host get their id as a
// suffix.
std::vector<std::string> list_node_names(const wire::pmi::StartServerT& job, const JobMap& map);

// Describes the job to the OpenPMIx library, and allows the local ranks to connect. Throws
// std::runtime_error.
void register_job(const wire::pmi::StartServerT& job, const JobMap& map,
                  const std::string& host_name);

}  // namespace banyan::pmi

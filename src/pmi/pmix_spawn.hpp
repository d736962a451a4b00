#pragma once

#include "pmi/job_context.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// Starts the child job of a PMIx_Spawn. `completion` gets its name, or an empty one after a
// failure, unless that ends the job. It runs like the callback of JobContext::spawn_job.
void spawn_job(JobContext& context, const wire::pmi::SpawnJobT& message,
               std::function<void(std::string job_name)> completion);

// Returns `request`, with the requesting rank of the spawn as its peer if it is a lookup on the
// port of an Open MPI parent. The child's MPI_Init then fails once that rank has ended.
wire::NameRequestT add_parent_as_peer(const wire::JobSpecT& spec, wire::NameRequestT request);

}  // namespace banyan::pmi

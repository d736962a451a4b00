#pragma once

#include "wire/job_spec_generated.h"

namespace banyan::cli {

// Returns JobSpec.resource_class: a hash of all that decides which GPUs and CPUs a node may give a
// rank of `job`.
uint64_t compute_resource_class(const wire::JobSpecT& job);

}  // namespace banyan::cli

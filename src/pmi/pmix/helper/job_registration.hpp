#pragma once

#include "pmi/pmix/common/job_keys.hpp"

namespace banyan::pmi {

// Registers the job and its local ranks with the library. Throws std::runtime_error.
void register_job(JobKeys& keys);

}  // namespace banyan::pmi

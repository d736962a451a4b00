// What JobSpec.failure_policy means for a death.
#pragma once

#include "wire/job_spec_generated.h"

namespace banyan {

inline bool continues_after_deaths(const wire::JobSpecT& spec) {
  return spec.failure_policy == wire::FailurePolicy::Continue ||
         spec.failure_policy == wire::FailurePolicy::Tolerate;
}

// Whether `failure`, a wire::FailureT or wire::RanksFailedT, does not count against the job's
// status as long as any rank survives.
template <typename Failure>
bool is_tolerated(const wire::JobSpecT& spec, const Failure& failure) {
  return spec.failure_policy == wire::FailurePolicy::Tolerate && !failure.dead_ranks.empty() &&
         !failure.ends_job;
}

}  // namespace banyan

// What the root keeps about a run's parent and children (core/coordinator/child_jobs.hpp).
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "core/job/failure_policy.hpp"
#include "core/job/job_table.hpp"
#include "wire/child_job_generated.h"
#include "wire/job_record_generated.h"

namespace banyan {

// The initial value in which MPICH and Intel MPI pass the requesting rank's port to the child.
inline constexpr std::string_view kParentPortKey = "PARENT_ROOT_PORT_NAME";

// Whether the job and its requesting rank connect through their library's own transport. banyan can
// neither observe nor interrupt that, so the failure of either side ends the other.
inline bool has_parent_port(const wire::JobSpecT& spec) {
  return spec.child && std::ranges::any_of(spec.child->initial_values, [](const auto& pair) {
           return pair->key == kParentPortKey;
         });
}

// Whether the parent of a spawned job goes on when that job is ended, or has no survivor.
inline bool does_parent_outlive(const wire::JobSpecT& spec) {
  return continues_after_deaths(spec) && !has_parent_port(spec);
}

// Whether it is no failure of the parent if deaths keep this job's other ranks from starting.
inline bool is_replaceable_child(const wire::JobSpecT& spec) {
  return is_spawned(spec) && spec.failure_policy == wire::FailurePolicy::Tolerate &&
         does_parent_outlive(spec);
}

struct JobFamily {
  // Returns nullptr if the run has neither a parent nor a request.
  std::unique_ptr<wire::FamilyRecordT> make_record() const {
    if (child_ids.empty() && handled_requests.empty() && !is_claimed && !is_withdrawn &&
        !is_connected) {
      return nullptr;
    }
    auto record = std::make_unique<wire::FamilyRecordT>();
    record->child_ids.assign(child_ids.begin(), child_ids.end());
    for (const auto& [node, ids] : handled_requests) {
      record->handled_requests.push_back(std::make_unique<wire::HandledRequestsT>(
          wire::HandledRequestsT{.node = node, .request_ids = ids.to_wire()}));
    }
    record->has_surviving_child = has_surviving_child;
    record->is_claimed = is_claimed;
    record->is_withdrawn = is_withdrawn;
    record->is_connected = is_connected;
    return record;
  }

  void restore_record(const wire::FamilyRecordT& record) {
    child_ids.insert(record.child_ids.begin(), record.child_ids.end());
    for (const auto& entry : record.handled_requests) {
      handled_requests[entry->node] = IndexSet::from_wire(entry->request_ids);
    }
    has_surviving_child = record.has_surviving_child;
    is_claimed = record.is_claimed;
    is_withdrawn = record.is_withdrawn;
    is_connected = record.is_connected;
  }

  // As a parent.
  std::set<JobId> child_ids;                       // unfinished
  std::map<NodeIndex, IndexSet> handled_requests;  // SpawnRequest.request_id, by origin
  bool has_surviving_child = false;                // a finished one, for FailurePolicy::Tolerate
  // As a child.
  bool is_claimed = false;                       // the requesting rank has got the SpawnResult
  bool is_withdrawn = false;                     // it was ended before it had a failure of its own
  bool is_connected = false;                     // as in ChildConnected
  std::vector<wire::NodeRankLimit> rank_limits;  // as in SpawnResult; not recorded
};

}  // namespace banyan

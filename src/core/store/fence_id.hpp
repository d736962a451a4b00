#pragma once

#include "core/control/reducer.hpp"
#include "wire/store_generated.h"

namespace banyan {

// Names a fence, its ballots and its transfer.
using FenceId = VoteKey;

inline wire::FenceId encode_fence_id(const FenceId& id) {
  return {id.job_id, id.subject, id.sequence};
}

inline FenceId decode_fence_id(const wire::FenceId& id) {
  return {id.job_id(), id.subject(), id.sequence()};
}

}  // namespace banyan

// The argument rules of collectives, shared by libbanyan and the daemon.
#pragma once

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "wire/collective_generated.h"

namespace banyan {

inline constexpr uint32_t kMaxBroadcastSize = 16384;
inline constexpr uint32_t kMaxAllreduceCount = 256;

inline bool is_floating_point(wire::Datatype datatype) {
  return datatype == wire::Datatype::Float || datatype == wire::Datatype::Double;
}

inline Status validate_call(const wire::CollectiveCall& call, const IndexSet& participants) {
  const bool is_broadcast = call.kind() == wire::CollectiveKind::Broadcast;
  if (call.kind() > wire::CollectiveKind::MAX || call.datatype() > wire::Datatype::MAX ||
      call.operation() > wire::Operation::MAX ||
      (call.operation() == wire::Operation::BitwiseAnd && is_floating_point(call.datatype())) ||
      (is_broadcast && !participants.contains(call.root()))) {
    return Status::kInvalidArgument;
  }
  const uint32_t max_count = is_broadcast ? kMaxBroadcastSize : kMaxAllreduceCount;
  return call.count() > max_count ? Status::kLimitExceeded : Status::kOk;
}

inline size_t get_result_size(const wire::CollectiveCall& call) {
  if (call.kind() == wire::CollectiveKind::Broadcast) return call.count();
  if (call.kind() != wire::CollectiveKind::Allreduce) return 0;
  const bool has_32_bits = call.datatype() == wire::Datatype::Int32 ||
                           call.datatype() == wire::Datatype::Uint32 ||
                           call.datatype() == wire::Datatype::Float;
  return call.count() * (has_32_bits ? sizeof(uint32_t) : sizeof(uint64_t));
}

inline size_t get_input_size(const wire::CollectiveCall& call, Rank rank) {
  const bool only_receives = call.kind() == wire::CollectiveKind::Broadcast && rank != call.root();
  return only_receives ? 0 : get_result_size(call);
}

}  // namespace banyan

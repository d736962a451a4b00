#pragma once

#include "core/base/types.hpp"
#include "rank_abi/message_types.hpp"
#include "wire/bytes.hpp"
#include "wire/messaging_generated.h"

namespace banyan::messaging {

using wire::MessageRecord;
using wire::RecordKind;

// The value of a record's rank that its kind does not use.
inline constexpr Rank kUnusedRank = UINT32_MAX;

// A fragment's record and its data.
struct Fragment {
  MessageRecord record;
  Bytes data;
  FragmentBuffer buffer;  // if set, `data` is sent from it without a copy
};

inline MessageRecord make_record(RecordKind kind, JobId job_id, Rank source, Rank destination,
                                 uint32_t amount = 0, uint32_t message_count = 0) {
  return {kind, false, source, destination, amount, message_count, 0, 0, 0, job_id};
}

inline MessageRecord replace_kind(const MessageRecord& record, RecordKind kind) {
  return {kind,
          record.is_awaited(),
          record.source(),
          record.destination(),
          record.amount(),
          record.message_count(),
          record.tag(),
          record.message_size(),
          record.offset(),
          record.job_id()};
}

inline bool is_fragment(const MessageRecord& record) {
  return record.kind() <= RecordKind::PulledFragment;
}

inline bool is_last_fragment(const MessageRecord& record) {
  return is_fragment(record) && record.offset() + record.amount() == record.message_size();
}

}  // namespace banyan::messaging

// The stdin of a job with retries, which every attempt reads from its start.
//
// It is not replicated: the Submitter keeps as much, and sends it to each new root again.
#pragma once

#include <algorithm>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan {

// A job that has consumed more stdin than this is not retried.
inline constexpr uint64_t kMaxReplayedInputBytes = uint64_t{4} << 20;

class InputHistory {
 public:
  // `sequence` is as in wire::RankInput. Returns the chunk's number, from 1.
  uint64_t add_chunk(uint64_t sequence, const Bytes& data) {
    if (sequence == 0) sequence = ++unnumbered_count_;
    if (is_complete() && sequence == chunks_.size() + 1) {
      chunks_.push_back(Bytes::copy_from(data.get_span()));
    }
    return sequence;
  }

  // An attempt has consumed total_bytes. Returns how many of them no attempt had consumed before.
  uint64_t record_consumption(uint64_t total_bytes) {
    const uint64_t new_bytes = total_bytes - std::min(total_bytes, consumed_bytes_);
    consumed_bytes_ += new_bytes;
    if (!is_complete()) chunks_ = std::vector<Bytes>();
    return new_bytes;
  }

  bool is_complete() const { return consumed_bytes_ <= kMaxReplayedInputBytes; }
  const std::vector<Bytes>& get_chunks() const { return chunks_; }

 private:
  std::vector<Bytes> chunks_;
  uint64_t unnumbered_count_ = 0;
  uint64_t consumed_bytes_ = 0;
};

}  // namespace banyan

#pragma once

#include <functional>

#include "core/store/job_store.hpp"
#include "wire/stream_generated.h"

namespace banyan {

// A RecordBatch that has not been sent.
class RecordBatchBuffer {
 public:
  using FrameSender = std::function<void(wire::RecordBatchT header, Bytes payload)>;

  wire::RecordBatchT& get_header() { return header_; }
  bool empty() const {
    return header_.pieces.empty() && header_.requested_ranks.empty() &&
           header_.refused_ranks.empty();
  }
  // Adds the records of `rank`, and flushes whenever a frame is full.
  void add_records(const JobStore& store, Rank rank, std::span<const RecordRun> runs,
                   const FrameSender& send_frame);
  // `bytes` has piece.size() bytes.
  void copy_piece(const wire::RecordPiece& piece, ByteSpan bytes, const FrameSender& send_frame);
  void flush_frame(const FrameSender& send_frame);

 private:
  wire::RecordBatchT header_;
  std::vector<uint8_t> payload_;
  size_t last_payload_size_ = 0;
};

}  // namespace banyan

#include "core/store/record_batch_buffer.hpp"

namespace banyan {
namespace {

// Larger pieces are sent straight from the segment, in a frame of their own.
constexpr size_t kMaxCopiedPieceSize = size_t{16} << 10;

}  // namespace

void RecordBatchBuffer::add_records(const JobStore& store, Rank rank,
                                    std::span<const RecordRun> runs,
                                    const FrameSender& send_frame) {
  RecordRun total;
  for (const RecordRun& run : runs) {
    total.size += run.size;
    total.record_count += run.record_count;
  }
  if (total.size == 0) header_.pieces.emplace_back(0, 0, rank, 0, 0);
  size_t queued_bytes = 0;
  for (const RecordRun& run : runs) {
    for (size_t offset = 0; offset < run.size; offset += kMaxSliceSize) {
      const Bytes bytes =
          store.get_bytes(run.segment_offset + offset, std::min(kMaxSliceSize, run.size - offset));
      const bool is_copied = bytes.size() <= kMaxCopiedPieceSize;
      if (payload_.size() > (is_copied ? kMaxSliceSize : 0)) flush_frame(send_frame);
      header_.pieces.emplace_back(total.size, queued_bytes, rank, total.record_count, bytes.size());
      queued_bytes += bytes.size();
      if (is_copied) {
        payload_.insert(payload_.end(), bytes.data(), bytes.data() + bytes.size());
      } else {
        send_frame(std::exchange(header_, {}), bytes);
      }
    }
  }
}

void RecordBatchBuffer::flush_frame(const FrameSender& send_frame) {
  if (!empty()) {
    send_frame(std::exchange(header_, {}), Bytes::move_from(std::exchange(payload_, {})));
  }
}

}  // namespace banyan

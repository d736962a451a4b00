#include "core/store/record_batch_buffer.hpp"

namespace banyan {
namespace {

// Larger pieces are sent straight from the segment, in a frame of their own.
constexpr size_t kMaxCopiedPieceSize = size_t{16} << 10;
// The receiver of a round of replies in several frames would wake its ranks in as many parts.
constexpr size_t kMaxPayloadSize = size_t{256} << 10;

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
      const wire::RecordPiece piece(total.size, queued_bytes, rank, total.record_count,
                                    bytes.size());
      queued_bytes += bytes.size();
      if (bytes.size() <= kMaxCopiedPieceSize) {
        copy_piece(piece, bytes.get_span(), send_frame);
        continue;
      }
      if (!payload_.empty()) flush_frame(send_frame);
      header_.pieces.push_back(piece);
      send_frame(std::exchange(header_, {}), bytes);
    }
  }
}

// The pieces of one rank merge, so that a relay can forward them without storing them.
void RecordBatchBuffer::copy_piece(const wire::RecordPiece& piece, ByteSpan bytes,
                                   const FrameSender& send_frame) {
  if (payload_.size() > kMaxPayloadSize) flush_frame(send_frame);
  if (payload_.empty()) payload_.reserve(last_payload_size_);
  payload_.insert(payload_.end(), bytes.begin(), bytes.end());
  if (piece.offset() == 0 || header_.pieces.empty()) {
    header_.pieces.push_back(piece);
    return;
  }
  wire::RecordPiece& last = header_.pieces.back();
  last = {last.total_size(), last.offset(), last.rank(), last.record_count(),
          last.size() + piece.size()};
}

void RecordBatchBuffer::flush_frame(const FrameSender& send_frame) {
  if (empty()) return;
  if (!payload_.empty()) last_payload_size_ = payload_.size();
  send_frame(std::exchange(header_, {}), Bytes::move_from(std::exchange(payload_, {})));
}

}  // namespace banyan

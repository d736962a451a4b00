// Compresses the content of the replicated log with Zstandard.
//
// Consecutive batches form one stream, so a record costs only the bytes in which it differs from
// the recent ones, also if each batch has one job. A reader must begin at a stream's first segment.
#pragma once

#include <memory>
#include <vector>

#include "core/control/segment_log.hpp"

// NOLINTBEGIN(readability-identifier-naming): the names of zstd.h
struct ZSTD_CCtx_s;
struct ZSTD_DCtx_s;
// NOLINTEND(readability-identifier-naming)

namespace banyan {

class LogEncoder {
 public:
  // The next content begins a stream. Call it only between batches.
  void start_stream();
  void append_content(ByteSpan content);
  // Both count what was appended since take_segments.
  size_t get_content_bytes() const { return content_bytes_; }
  size_t get_compressed_bytes() const { return compressed_bytes_; }
  // Their headers have only content_size and starts_stream.
  std::vector<LogSegment> take_segments();

 private:
  void close_segment();

  std::shared_ptr<ZSTD_CCtx_s> context_;  // only a resident root allocates it
  std::vector<LogSegment> segments_;
  // These two are the open segment.
  wire::LogSegmentT header_;
  std::vector<uint8_t> payload_;
  size_t content_bytes_ = 0;
  size_t compressed_bytes_ = 0;
};

class LogDecoder {
 public:
  LogDecoder();

  // `segment` starts a stream or follows the previous one. Throws if it is malformed.
  void append_content(const LogSegment& segment, std::vector<uint8_t>& content);

 private:
  std::shared_ptr<ZSTD_DCtx_s> context_;
};

}  // namespace banyan

#include "core/control/log_codec.hpp"

#include <zstd.h>

#include <stdexcept>
#include <string>
#include <utility>

namespace banyan {
namespace {

constexpr int kCompressionLevel = 3;
constexpr int kWindowLog = 20;
// Content is compressed in parts of this size, and a segment ends with the part that brings its
// payload or its content to the limit.
constexpr size_t kPartBytes = size_t{32} << 10;
constexpr size_t kPayloadLimitBytes = size_t{32} << 10;
constexpr size_t kContentLimitBytes = size_t{1} << 20;

size_t check_result(size_t result) {
  if (ZSTD_isError(result) == 0) return result;
  throw std::runtime_error(std::string("the replicated log: ") + ZSTD_getErrorName(result));
}

template <typename Context>
Context* check_allocation(Context* context) {
  if (context == nullptr) throw std::bad_alloc();
  return context;
}

}  // namespace

void LogEncoder::start_stream() {
  if (!context_) context_.reset(check_allocation(ZSTD_createCCtx()), &ZSTD_freeCCtx);
  check_result(ZSTD_CCtx_reset(context_.get(), ZSTD_reset_session_only));
  check_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_compressionLevel, kCompressionLevel));
  check_result(ZSTD_CCtx_setParameter(context_.get(), ZSTD_c_windowLog, kWindowLog));
  header_.starts_stream = true;
}

void LogEncoder::append_content(ByteSpan content) {
  while (!content.empty()) {
    ZSTD_inBuffer input{content.data(), std::min(content.size(), kPartBytes), 0};
    for (size_t unflushed_bytes = 1; unflushed_bytes != 0;) {
      const size_t offset = payload_.size();
      payload_.resize(offset + ZSTD_compressBound(input.size));
      ZSTD_outBuffer output{payload_.data(), payload_.size(), offset};
      unflushed_bytes =
          check_result(ZSTD_compressStream2(context_.get(), &output, &input, ZSTD_e_flush));
      payload_.resize(output.pos);
      compressed_bytes_ += output.pos - offset;
    }
    content = content.subspan(input.size);
    content_bytes_ += input.size;
    header_.content_size += input.size;
    if (payload_.size() >= kPayloadLimitBytes || header_.content_size >= kContentLimitBytes) {
      close_segment();
    }
  }
}

void LogEncoder::close_segment() {
  if (payload_.empty()) return;
  segments_.push_back(
      {.header = std::exchange(header_, {}), .payload = Bytes::copy_from(payload_)});
  payload_.clear();
}

std::vector<LogSegment> LogEncoder::take_segments() {
  close_segment();
  content_bytes_ = 0;
  compressed_bytes_ = 0;
  return std::exchange(segments_, {});
}

LogDecoder::LogDecoder() : context_(check_allocation(ZSTD_createDCtx()), &ZSTD_freeDCtx) {}

void LogDecoder::append_content(const LogSegment& segment, std::vector<uint8_t>& content) {
  if (segment.header.starts_stream) {
    check_result(ZSTD_DCtx_reset(context_.get(), ZSTD_reset_session_only));
  }
  const size_t offset = content.size();
  content.resize(offset +
                 std::min<size_t>(segment.header.content_size, kContentLimitBytes + kPartBytes));
  ZSTD_inBuffer input{segment.payload.data(), segment.payload.size(), 0};
  ZSTD_outBuffer output{content.data(), content.size(), offset};
  check_result(ZSTD_decompressStream(context_.get(), &output, &input));
  if (input.pos != input.size || output.pos != offset + segment.header.content_size) {
    throw std::runtime_error("the replicated log: a segment does not have its content_size");
  }
}

}  // namespace banyan

#include "net/tcp/encrypted_writer.hpp"

#include <netinet/tcp.h>

#include <array>

namespace banyan::net {
namespace {

constexpr size_t kMinLimitedWriteBytes = size_t{16} << 10;

}  // namespace

EncryptedWriter::Result EncryptedWriter::write_buffer(ConnectionContext& context) {
  EgressLimiter* limiter = find_egress_limiter(context);
  if (limiter != nullptr && !limiter->can_write()) return Result::kLimited;
  return send_buffer(context, limiter);
}

void EncryptedWriter::write_available(ConnectionContext& context) {
  while (send_buffer(context, nullptr) == Result::kHasMoreFrames) {
  }
}

EgressLimiter* EncryptedWriter::find_egress_limiter(ConnectionContext& context) {
  if (!context.limits_egress || !context.egress_limiter.is_enabled() ||
      queue_.get_byte_count() < kMinLimitedWriteBytes) {
    return nullptr;
  }
  if (!is_peer_local_) {
    asio::error_code error;
    const auto address = socket_.remote_endpoint(error).address();
    is_peer_local_ = address.is_loopback() || address == socket_.local_endpoint(error).address();
  }
  return *is_peer_local_ ? nullptr : &context.egress_limiter;
}

EncryptedWriter::Result EncryptedWriter::send_buffer(ConnectionContext& context,
                                                     EgressLimiter* limiter) {
  std::vector<uint8_t>& output = context.output_buffer;
  output.assign(unsent_bytes_.begin(), unsent_bytes_.end());
  if (!encrypt_frames(output, choose_write_size(limiter))) {
    queue_ = {};
    shutdown(socket_.native_handle(), SHUT_RDWR);
  }
  if (output.empty()) return Result::kDrained;
  const size_t sent_count = send_bytes(context, output);
  if (limiter != nullptr) limiter->record_write(socket_.native_handle(), sent_count);
  const ByteSpan rest = ByteSpan(output).subspan(sent_count);
  unsent_bytes_ = std::vector(rest.begin(), rest.end());
  if (!unsent_bytes_.empty()) return Result::kBlocked;
  return queue_.empty() ? Result::kDrained : Result::kHasMoreFrames;
}

// A write consists of whole segments. A remainder would become a packet of its own, even with
// MSG_MORE, and under BBR it would wait for a pacing timer.
size_t EncryptedWriter::choose_write_size(const EgressLimiter* limiter) {
  size_t size = kSocketBufferBytes;
  if (queue_.get_byte_count() < kMinLimitedWriteBytes) return size;
  if (limiter != nullptr && limiter->has_delayed_write()) {
    size = std::min(size, limiter->get_max_write_bytes());
  }
  uint32_t segment_size = 0;
  socklen_t option_size = sizeof segment_size;
  getsockopt(socket_.native_handle(), IPPROTO_TCP, TCP_MAXSEG, &segment_size, &option_size);
  return 0 < segment_size && segment_size < size ? size - size % segment_size : size;
}

bool EncryptedWriter::encrypt_frames(std::vector<uint8_t>& output, size_t target_bytes) {
  std::array<uint8_t, kMaxTlsPlaintextBytes> record;
  while (!queue_.empty() && output.size() + kTlsRecordOverheadBytes < target_bytes) {
    const size_t size =
        std::min(record.size(), target_bytes - output.size() - kTlsRecordOverheadBytes);
    iovec first{};
    queue_.gather_bytes({&first, 1});
    if (first.iov_len < size) {
      const ByteSpan plaintext(record.data(), queue_.take_bytes({record.data(), size}));
      if (!tls_->encrypt_bytes(plaintext, output)) return false;
      continue;
    }
    if (!tls_->encrypt_bytes({static_cast<uint8_t*>(first.iov_base), size}, output)) return false;
    queue_.consume_bytes(size);
  }
  return true;
}

// After an error the bytes are dropped, and the read side fails once it has the peer's last frames.
size_t EncryptedWriter::send_bytes(ConnectionContext& context, ByteSpan bytes) {
  const ssize_t size = send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0 && errno == EAGAIN) return 0;
  if (size < 0) {
    shutdown(socket_.native_handle(), SHUT_RDWR);
    return bytes.size();
  }
  context.sent_bytes += static_cast<size_t>(size);
  return static_cast<size_t>(size);
}

}  // namespace banyan::net

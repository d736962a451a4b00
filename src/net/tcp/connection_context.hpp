#pragma once

#include <asio/io_context.hpp>
#include <atomic>
#include <memory>
#include <vector>

#include "net/asio_scheduler.hpp"
#include "net/tcp/egress_limiter.hpp"
#include "net/tls/tls.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::net {

// Per system call. A daemon's buffers are not cached when it wakes up, so it reuses small ones.
inline constexpr size_t kSocketBufferBytes = size_t{64} << 10;

// What the connections of one service share. It outlives them.
struct ConnectionContext {
  asio::io_context& io_context;
  TlsContext& tls;
  // Whether a stall closes a link while it connects, and once it is established. Without the
  // latter nothing reveals a wrong MTU, so links always use small segments.
  bool detects_connect_stalls;
  bool detects_write_stalls;
  Duration min_write_stall_duration{};
  bool limits_egress = false;
  // Only this side dials, so the end of a link is all that it sees of the peer's stall.
  bool treats_close_as_stall = false;
  // Connection::is_stalled also covers the TLS handshake and overdue retransmissions.
  bool reports_early_stalls = false;
  // What follows a write is acknowledged at every second segment, even on a new or idle link.
  bool delays_acknowledgements = false;
  AsioScheduler scheduler{io_context};
  EgressLimiter egress_limiter{scheduler};
  // While false, established connections are not read.
  bool is_reading = false;
  // When an established link was last given up because its data got no acknowledgement.
  TimePoint write_stall_time = TimePoint::min();
  std::atomic<uint64_t> sent_bytes = 0;
  std::atomic<uint64_t> received_bytes = 0;
  std::atomic<uint64_t> opened_count = 0;
  // Lent to a connection for one event, so that an idle connection holds no buffer.
  std::unique_ptr<uint8_t[]> input_buffer;
  std::vector<uint8_t> output_buffer;
  ReceiveBuffer frame_buffer;
};

}  // namespace banyan::net

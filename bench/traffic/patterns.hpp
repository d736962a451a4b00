// Traffic patterns over libbanyan. A rank without a role in a pattern returns at once.
#pragma once

#include <functional>

#include "measurement.hpp"

namespace banyan::bench {

// Latency is the round trip.
Measurement run_ping_pong(Job& job, Rank source, Rank destination, uint64_t duration_ns);
// Latency is the time of one send.
Measurement run_bulk_stream(Job& job, Rank source, Rank destination, uint64_t duration_ns);
// Latency is one exchange of 4 KiB with each of four neighbours on a periodic grid.
Measurement run_halo_exchange(Job& job, uint64_t duration_ns);
// Latency is one exchange of message_size bytes with one rank of every other node.
Measurement run_all_to_all(Job& job, size_t message_size, uint64_t duration_ns);
Measurement run_barriers(const IndexSet& ranks, uint64_t duration_ns);

// Senders send batches. The last message of each is a probe, which its receiver answers, and a
// sender has at most max_probe_count unanswered probes. Latency is a probe's round trip, queueing
// included.
struct Flood {
  IndexSet ranks;
  std::function<Rank()> choose_destination;  // empty on a rank that only receives
  size_t message_size = kSmallMessageSize;
  uint32_t batch_size = 128;
  uint32_t max_probe_count = 8;
};

// Ends when every message that was sent has been received.
Measurement run_flood(Job& job, const Flood& flood, uint64_t duration_ns);

}  // namespace banyan::bench

#pragma once

#include "client/connection.hpp"
#include "os/memory/shared_memory.hpp"
#include "rank_abi/message_types.hpp"
#include "rank_abi/send_ring.hpp"

namespace banyan::client {

// The rank's side of a SendRing. A burst is a run of sends with no wait between them. The ring is
// created in the first long burst; if that fails, all sends keep using the socket.
class SendRingWriter {
 public:
  explicit SendRingWriter(Connection& connection) : connection_(connection) {}

  // Call it for every fragment. Returns false if the caller must queue a Send request instead.
  bool offer_fragment(const FragmentHeader& header, ByteSpan data, bool is_tracked,
                      SendWindow window);
  // Later entries follow the ResetProgress or OfferMessage request that the caller queues.
  void count_socket_request() { ++socket_fragment_count_; }
  // Queues a DrainRing if needed, so that no wait of this rank includes the daemon's poll interval.
  void end_burst();

 private:
  void create_ring(size_t size);
  bool can_write(size_t size) const;
  void request_drain();

  Connection& connection_;
  os::SharedMapping mapping_;
  SendRing ring_;
  uint64_t write_offset_ = 0;
  uint64_t announced_offset_ = 0;  // write_offset_ at the last DrainRing
  uint64_t burst_length_ = 0;
  uint32_t socket_fragment_count_ = 0;
  bool has_tried_creation_ = false;
};

}  // namespace banyan::client

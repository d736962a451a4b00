#pragma once

#include "client/connection.hpp"
#include "rank_abi/payload_slots.hpp"

namespace banyan::client {

// The rank's side of PayloadSlots, which it creates after it has sent or received many large
// payloads. If that fails, all payloads keep using the sockets.
class PayloadSlotClient {
 public:
  explicit PayloadSlotClient(Connection& connection) : connection_(connection) {}

  void set_window_cost(uint32_t destination_cost) { window_cost_ = destination_cost; }
  // Copies `payload` to a slot. Returns nullopt if the socket must carry it.
  std::optional<wire::rank::PayloadSlot> write_payload(ByteSpan payload);
  // Call it for a payload that has arrived on the socket.
  void count_socket_payload(size_t size);
  // Returns nullopt if `slot` is invalid. The bytes are valid until release_slot.
  std::optional<ByteSpan> find_payload(const wire::rank::PayloadSlot& slot) const;
  void release_slot(const wire::rank::PayloadSlot& slot) const {
    slots_.release_slot(slot.index());
  }

 private:
  void create_slots();

  Connection& connection_;
  PayloadSlots slots_;
  uint32_t window_cost_ = 0;
  uint64_t socket_payload_count_ = 0;
};

}  // namespace banyan::client

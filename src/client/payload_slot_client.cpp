#include "client/payload_slot_client.hpp"

namespace banyan::client {
namespace {

// The first use of a slot costs page faults in two processes, so a short transfer would not gain.
constexpr uint64_t kPayloadCountForCreation = 64;

}  // namespace

void PayloadSlotClient::create_slots() {
  const size_t size = PayloadSlots::get_size(window_cost_);
  if (size == 0) return;
  os::SharedMapping memory = connection_.share_memory("banyan-payload-slots", size);
  if (!memory) return;
  slots_ = PayloadSlots(std::move(memory), window_cost_);
  connection_.queue_request(wire::rank::CreateAttachPayloadSlots(connection_.get_builder()));
}

void PayloadSlotClient::count_socket_payload(size_t size) {
  if (size < PayloadSlots::kMinPayloadSize || window_cost_ == 0) return;
  if (++socket_payload_count_ == kPayloadCountForCreation) create_slots();
}

std::optional<wire::rank::PayloadSlot> PayloadSlotClient::write_payload(ByteSpan payload) {
  if (payload.size() < PayloadSlots::kMinPayloadSize || !slots_.is_attached()) {
    count_socket_payload(payload.size());
    return std::nullopt;
  }
  const auto index = slots_.acquire_slot(PayloadSlots::Direction::kToDaemon);
  if (!index) return std::nullopt;
  std::copy_n(payload.data(), payload.size(), slots_.get_slot_data(*index));
  return wire::rank::PayloadSlot(*index, payload.size());
}

std::optional<ByteSpan> PayloadSlotClient::find_payload(const wire::rank::PayloadSlot& slot) const {
  if (!slots_.has_slot(PayloadSlots::Direction::kToRank, slot.index()) ||
      slot.size() > PayloadSlots::kSlotSize) {
    return std::nullopt;
  }
  return ByteSpan(slots_.get_slot_data(slot.index()), slot.size());
}

}  // namespace banyan::client

#include "daemon/session/payload_slot_server.hpp"

#include <unistd.h>

#include "core/messaging/budgets.hpp"

namespace banyan {
namespace {

size_t get_slot_stride() { return getpagesize() + PayloadSlots::kSlotSize; }

}  // namespace

std::shared_ptr<PayloadSlotServer> PayloadSlotServer::attach_slots(int descriptor,
                                                                   SendWindow window) {
  if (!messaging::allows_payload_slots(window)) return nullptr;
  os::SharedMapping memory =
      os::map_untrusted_file(descriptor, PayloadSlots::get_size(window.destination_cost));
  if (!memory) return nullptr;
  auto server = std::make_shared<PayloadSlotServer>();
  server->slots_ = PayloadSlots(std::move(memory), window.destination_cost);
  if (!server->map_send_slots(descriptor)) return nullptr;
  server->slots_.mark_attached();
  return server;
}

bool PayloadSlotServer::map_send_slots(int descriptor) {
  const size_t size = slots_.get_send_slot_count() * get_slot_stride();
  void* address = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) return false;
  send_slots_ = {address, {size}};
  for (uint32_t index = 0; index < slots_.get_send_slot_count(); ++index) {
    if (mmap(get_send_slot_data(index), PayloadSlots::kSlotSize, PROT_READ, MAP_SHARED | MAP_FIXED,
             descriptor, static_cast<off_t>(PayloadSlots::get_slot_offset(index))) == MAP_FAILED) {
      return false;
    }
  }
  return true;
}

uint8_t* PayloadSlotServer::get_send_slot_data(uint32_t index) const {
  return static_cast<uint8_t*>(send_slots_.get()) + (index + 1) * get_slot_stride() -
         PayloadSlots::kSlotSize;
}

FragmentBuffer PayloadSlotServer::borrow_slot(uint32_t index) const {
  if (!slots_.has_slot(PayloadSlots::Direction::kToDaemon, index)) return nullptr;
  return {get_send_slot_data(index),
          [self = shared_from_this(), index](const uint8_t*) { self->slots_.release_slot(index); }};
}

}  // namespace banyan

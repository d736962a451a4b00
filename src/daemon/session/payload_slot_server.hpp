#pragma once

#include <memory>

#include "rank_abi/message_types.hpp"
#include "rank_abi/payload_slots.hpp"

namespace banyan {

// The daemon's side of one rank's PayloadSlots. It maps each send slot behind a private page, in
// which the messenger can put the fragment's record: the slot then becomes a packet without a copy,
// and the rank can still change only its own payload.
class PayloadSlotServer : public std::enable_shared_from_this<PayloadSlotServer> {
 public:
  // Returns null if a rank with this window gets no slots, or `descriptor` is not a usable memfd.
  static std::shared_ptr<PayloadSlotServer> attach_slots(int descriptor, SendWindow window);

  const PayloadSlots& get_slots() const { return slots_; }
  // Returns null if `index` is no send slot. The slot is released with the last copy of the result.
  FragmentBuffer borrow_slot(uint32_t index) const;

 private:
  bool map_send_slots(int descriptor);
  uint8_t* get_send_slot_data(uint32_t index) const;

  PayloadSlots slots_;
  os::SharedMapping send_slots_;
};

}  // namespace banyan

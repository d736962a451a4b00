#include "daemon/session/barrier_server.hpp"

namespace banyan {
namespace {

// After a success, the first entry of the next barrier goes unnoticed for at most this long.
constexpr Duration kRepetitionTimeout = std::chrono::milliseconds(50);

}  // namespace

int BarrierServer::attach_slot(uint32_t index, Participant& participant) {
  if (!page_.is_mapped()) {
    file_ = os::create_sealed_file("banyan-barrier-page", BarrierPage::get_size(slot_count_));
    page_ = BarrierPage(file_.get(), slot_count_);
    if (!page_.is_mapped()) return -1;
    slots_.resize(slot_count_);
  }
  slots_[index].participant = &participant;
  return file_.get();
}

void BarrierServer::detach_slot(uint32_t index) {
  if (!is_attached(index)) return;
  // The rank reads the end of its socket.
  publish_results(index, UINT64_MAX, /*includes_outcome=*/true);
  slots_[index].participant = nullptr;
  schedule_drain();
}

bool BarrierServer::has_new_entry(uint32_t index) const {
  return page_.get_slot(index).entered_request_id == slots_[index].request_id + 1;
}

void BarrierServer::drain_slot(uint32_t index) {
  if (!is_attached(index) || !has_new_entry(index)) return;
  SlotState& state = slots_[index];
  state.phase = Phase::kEntered;
  state.participant->on_barrier_entered(++state.request_id);
}

void BarrierServer::drain_slots() {
  uint32_t countdown = 1;
  page_.get_countdown() = countdown;
  uint32_t absent_count = 0;
  bool has_entry = false;
  for (uint32_t index = 0; index < slot_count_; ++index) {
    drain_slot(index);
    if (!is_attached(index)) continue;
    has_entry |= slots_[index].phase == Phase::kEntered;
    if (!slots_[index].participant->has_pending_request()) ++absent_count;
  }
  // If the exchange fails, a rank has entered meanwhile and requests another drain.
  if ((has_entry || repetition_timer_.is_pending()) && absent_count > 1) {
    page_.get_countdown().compare_exchange_strong(countdown, absent_count);
  }
}

void BarrierServer::schedule_drain() {
  if (!page_.is_mapped()) return;
  needs_drain_ = true;
  schedule_update();
}

void BarrierServer::record_outcome(uint32_t index, bool has_succeeded) {
  slots_[index].phase = has_succeeded ? Phase::kSucceeded : Phase::kFailed;
  if (has_succeeded) {
    repetition_timer_.start_unless_pending(kRepetitionTimeout, [this] { schedule_drain(); });
  }
  schedule_drain();
}

void BarrierServer::publish_results(uint32_t index, uint64_t sent_frame_count,
                                    bool includes_outcome) {
  if (!is_attached(index)) return;
  SlotState& state = slots_[index];
  BarrierPage::Slot& slot = page_.get_slot(index);
  // Sequentially consistent: either the rank sees this count, or has_new_entry sees its entry.
  slot.sent_frame_count = sent_frame_count;
  if (state.phase == Phase::kIdle && !has_new_entry(index)) return;
  if (includes_outcome && state.phase != Phase::kEntered) {
    if (state.phase == Phase::kSucceeded) slot.succeeded_request_id = state.request_id;
    state.phase = Phase::kIdle;
  }
  wake_mask_ |= BarrierPage::get_wake_mask(index);
  schedule_update();
}

void BarrierServer::schedule_update() {
  update_timer_.start_unless_pending({}, [this] {
    if (std::exchange(needs_drain_, false)) drain_slots();
    if (wake_mask_ != 0) page_.wake_ranks(std::exchange(wake_mask_, 0));
  });
}

}  // namespace banyan

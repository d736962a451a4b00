#pragma once

#include <vector>

#include "core/base/scheduler.hpp"
#include "rank_abi/barrier_page.hpp"

namespace banyan {

// The daemon's side of one job's BarrierPage, which is created on first use.
class BarrierServer {
 public:
  class Participant {
   public:
    virtual ~Participant() = default;
    virtual void on_barrier_entered(uint64_t request_id) = 0;
    virtual bool has_pending_request() const = 0;
  };

  BarrierServer(Scheduler& scheduler, uint32_t slot_count)
      : slot_count_(slot_count), update_timer_(scheduler), repetition_timer_(scheduler) {}

  // Returns the page's memfd, or -1. The calls below ignore a slot that is not attached.
  int attach_slot(uint32_t index, Participant& participant);
  void detach_slot(uint32_t index);

  void drain_slot(uint32_t index);
  // Drains all slots and sets the countdown, after the current event.
  void schedule_drain();
  // The next publish_results with includes_outcome reports it.
  void record_outcome(uint32_t index, bool has_succeeded);
  void publish_results(uint32_t index, uint64_t sent_frame_count, bool includes_outcome);

 private:
  enum class Phase : uint8_t { kIdle, kEntered, kSucceeded, kFailed };

  struct SlotState {
    Participant* participant = nullptr;
    uint64_t request_id = BarrierPage::kRequestIdBase;
    Phase phase = Phase::kIdle;
  };

  bool is_attached(uint32_t index) const {
    return !slots_.empty() && slots_[index].participant != nullptr;
  }
  bool has_new_entry(uint32_t index) const;
  void schedule_update();
  void drain_slots();

  uint32_t slot_count_;
  os::FileDescriptor file_;
  BarrierPage page_;
  std::vector<SlotState> slots_;
  uint32_t wake_mask_ = 0;
  bool needs_drain_ = false;
  Timer update_timer_;
  Timer repetition_timer_;  // while it is pending, only the last rank wakes the daemon
};

}  // namespace banyan

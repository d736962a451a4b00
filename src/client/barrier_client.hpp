#pragma once

#include "client/connection.hpp"
#include "rank_abi/barrier_page.hpp"

namespace banyan::client {

// The rank's side of a BarrierPage, which it requests once it has repeated a barrier twice. If that
// fails, all fences keep using the socket.
class BarrierClient {
 public:
  BarrierClient(Monitor& monitor, Connection& connection)
      : monitor_(monitor), connection_(connection) {}

  // Call it before a Fence request that enter_barrier could have replaced. Returns whether the page
  // is available now.
  bool attach_page(uint32_t slot_index, uint32_t slot_count);
  bool is_attached() const { return page_.is_mapped(); }

  // Repeats the set of the last Fence request, which must have completed.
  void enter_barrier();
  uint64_t get_request_id() const { return request_id_; }
  bool has_succeeded() const;
  // Returns after any progress.
  void wait_for_daemon();
  // Makes wait_for_daemon return in another thread.
  void interrupt_wait() const;

 private:
  BarrierPage::Slot& get_slot() const { return page_.get_slot(slot_index_); }
  bool has_unread_frames() const;
  void request_page();
  void request_drain();

  Monitor& monitor_;
  Connection& connection_;
  BarrierPage page_;
  os::BusyPoller<> busy_poller_;
  uint32_t slot_index_ = 0;
  uint64_t request_id_ = BarrierPage::kRequestIdBase;
  uint64_t drained_request_id_ = 0;  // the last entry that a DrainBarrierPage followed
  Deadline deadline_;
  uint64_t repeat_count_ = 0;
  os::FileDescriptor page_socket_;  // on which the daemon passes the memfd
};

}  // namespace banyan::client

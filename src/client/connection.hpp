// A rank's sockets to its daemon, shared by the application's threads.
//
// The library has no thread, so calls do the I/O. One blocked call, the leader, sleeps on the
// sockets; the others wait on the monitor. Any call may read them, since the leader's thread may be
// in a signal handler. Every method is called with the monitor locked, and no thread holds the lock
// while it blocks.
#pragma once

#include <poll.h>

#include "client/event_descriptor.hpp"
#include "client/monitor.hpp"
#include "client/output_buffer.hpp"
#include "core/base/types.hpp"
#include "os/memory/shared_memory.hpp"
#include "os/scheduling/busy_poller.hpp"
#include "rank_abi/rank_generated.h"
#include "rank_abi/result_page.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::client {

class Session;

class Connection {
 public:
  Connection(Monitor& monitor, Session& session, os::FileDescriptor session_socket,
             os::FileDescriptor event_socket);

  flatbuffers::FlatBufferBuilder& get_builder() { return builder_; }

  // Returns false if a request with `size` bytes of data cannot be allocated.
  bool reserve_output(size_t size);
  // `request` was built with get_builder(). It is written by the next flush or wait.
  template <typename Table>
  void queue_request(flatbuffers::Offset<Table> request, ByteSpan payload = {}) {
    builder_.Finish(request);
    queue_frame(kFrameType<Table>, payload);
  }

  size_t get_queued_bytes() const { return output_.get_bytes().size(); }
  // Blocks until the socket has accepted the requests that were queued before the call.
  Status flush_requests();
  // Returns at `deadline` or after any progress.
  void exchange_frames(Deadline deadline);
  uint64_t get_handled_frame_count() const { return event_frame_count_ + reply_frame_count_; }
  // Handles the frames that have arrived.
  void poll_frames() { exchange_frames(Deadline(0)); }
  // Continues the sends that flow control or a full socket has delayed. Never blocks.
  void advance_sends();

  // `slot` is never unmapped.
  void set_result_slot(const ResultSlot& slot) { result_slot_ = &slot; }
  ResultCounts get_announced_counts() const {
    return result_slot_ == nullptr ? ResultCounts{} : result_slot_->load_counts();
  }
  bool has_handled(ResultCounts counts) const {
    return event_update_count_ >= counts.event_update_count &&
           reply_frame_count_ >= counts.reply_frame_count;
  }

  // Returns kOk once is_done() holds, else kDisconnected or kTimeout.
  template <typename Predicate>
  Status exchange_until(Predicate is_done, Deadline deadline) {
    for (bool has_polled = false; !is_done(); has_polled = true) {
      if (!is_connected_) return Status::kDisconnected;
      if (has_polled && deadline.has_passed()) return Status::kTimeout;
      exchange_frames(deadline);
    }
    return Status::kOk;
  }

  // As exchange_until, but at `deadline` it waits up to kTransitTimeoutMs more for the results that
  // the daemon has announced, and while is_imminent().
  template <typename DonePredicate, typename ImminentPredicate>
  Status wait_until(DonePredicate is_done, Deadline deadline, ImminentPredicate is_imminent) {
    const Status status = exchange_until(is_done, deadline);
    if (status != Status::kTimeout) return status;
    const ResultCounts counts = get_announced_counts();
    exchange_until([&] { return is_done() || (has_handled(counts) && !is_imminent()); },
                   Deadline(kTransitTimeoutMs));
    if (is_done()) return Status::kOk;
    return is_connected_ ? Status::kTimeout : Status::kDisconnected;
  }

  template <typename Predicate>
  Status wait_until(Predicate is_done, Deadline deadline = {}) {
    return wait_until(is_done, deadline, [] { return false; });
  }

  // Makes the blocked calls evaluate their conditions again.
  void wake_threads();
  // Writes what the socket accepts without blocking, including the fragments that the send window
  // admits. Returns whether it took any such fragment.
  bool write_requests();
  // Sends a copy of `descriptor` over the event socket.
  bool pass_descriptor(int descriptor) const;
  // Creates a memfd, maps it and passes it. Empty on failure.
  os::SharedMapping share_memory(const char* name, size_t size) const;
  // Blocked calls return kDisconnected.
  void disconnect();
  bool is_connected() const { return is_connected_; }
  // False if the process had no descriptor left for it.
  bool has_wake_event() const { return static_cast<bool>(wake_event_); }

  int open_event_descriptor() { return event_descriptor_.open_descriptor(events_.socket.get()); }
  bool has_event_descriptor() const { return event_descriptor_.is_open(); }
  void update_event_descriptor();

 private:
  static constexpr int kTransitTimeoutMs = 1000;

  struct Input {
    os::FileDescriptor socket;
    FrameReader reader{SIZE_MAX};
  };

  void queue_frame(uint32_t type, ByteSpan payload);
  void write_output();
  void wait_for_sockets(Deadline deadline);
  void wait_as_leader(Deadline deadline);
  void wait_as_follower(Deadline deadline);
  // Handles what the sockets hold, without blocking. Returns whether one was readable.
  bool poll_sockets();
  void read_sockets(bool has_replies, bool has_events);
  void read_socket(Input& input, void (Connection::*handle_frames)());
  void handle_events();
  void handle_replies();

  Monitor& monitor_;
  Session& session_;
  Input replies_;
  Input events_;
  EventDescriptor event_descriptor_;
  os::BusyPoller<> busy_poller_;   // used by the leader
  os::FileDescriptor wake_event_;  // an eventfd that ends the leader's sleep
  const ResultSlot* result_slot_ = nullptr;
  uint64_t event_frame_count_ = 0;
  uint64_t event_update_count_ = 0;
  uint64_t reply_frame_count_ = 0;
  std::optional<Frame> next_reply_;  // held until the Events frames that precede it are handled
  flatbuffers::FlatBufferBuilder builder_{256};
  OutputBuffer output_;
  uint64_t written_bytes_ = 0;
  bool is_write_blocked_ = false;
  bool has_large_buffer_ = false;
  bool is_connected_ = true;
  bool has_leader_ = false;
  bool is_leader_woken_ = false;  // wake_event_ is readable
  bool is_leader_late_ = false;   // it has not returned for kLeaderTimeoutMs, despite results
};

}  // namespace banyan::client

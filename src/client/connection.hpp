// A rank's sockets to its daemon, shared by the application's threads.
//
// The library has no thread, so blocked calls do the I/O. One of them, the leader, polls the
// sockets and handles frames for all; the others wait on the monitor. Every method is called with
// the monitor locked, and no thread holds the lock while it blocks.
#pragma once

#include <poll.h>

#include <vector>

#include "client/event_descriptor.hpp"
#include "client/monitor.hpp"
#include "core/base/types.hpp"
#include "os/memory/shared_memory.hpp"
#include "os/scheduling/busy_poller.hpp"
#include "rank_abi/rank_generated.h"
#include "wire/frame_reader.hpp"

namespace banyan::client {

class Session;

class Connection {
 public:
  Connection(Monitor& monitor, Session& session, os::FileDescriptor session_socket,
             os::FileDescriptor event_socket);

  flatbuffers::FlatBufferBuilder& get_builder() { return builder_; }

  // `request` was built with get_builder(). It is written by the next flush or wait.
  template <typename Table>
  void queue_request(flatbuffers::Offset<Table> request, ByteSpan payload = {}) {
    builder_.Finish(request);
    queue_frame(kFrameType<Table>, payload);
  }

  size_t get_queued_bytes() const { return output_.size() - output_offset_; }
  // Blocks until the socket has accepted the requests that were queued before the call.
  Status flush_requests();
  // Returns at `deadline` or after any progress.
  void exchange_frames(Deadline deadline);
  uint64_t get_handled_frame_count() const { return event_frame_count_ + reply_frame_count_; }
  // Handles the frames that have arrived.
  void poll_frames() { exchange_frames(Deadline(0)); }

  // Returns kOk once is_done() holds, else kDisconnected or kTimeout. Frames that had arrived
  // before the call are handled before a timeout.
  template <typename Predicate>
  Status wait_until(Predicate is_done, Deadline deadline = {}) {
    for (bool has_polled = false; !is_done(); has_polled = true) {
      if (!is_connected_) return Status::kDisconnected;
      if (has_polled && deadline.has_passed()) return Status::kTimeout;
      exchange_frames(deadline);
    }
    return Status::kOk;
  }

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
  bool has_partial_event_frame() const { return events_.reader.get_buffered_bytes() > 0; }

  int open_event_descriptor() { return event_descriptor_.open_descriptor(events_.socket.get()); }
  bool has_event_descriptor() const { return event_descriptor_.is_open(); }
  void update_event_descriptor();

 private:
  struct Input {
    os::FileDescriptor socket;
    FrameReader reader{SIZE_MAX};
  };

  void queue_frame(uint32_t type, ByteSpan payload);
  void write_output();
  void wait_for_sockets(Deadline deadline);
  void wait_as_leader(Deadline deadline);
  // Called by the leader, with the monitor unlocked. Callers retry after EINTR.
  void poll_sockets(std::span<pollfd> sockets, Deadline deadline);
  void wait_as_follower(Deadline deadline);
  void read_socket(Input& input, void (Connection::*handle_frames)());
  void handle_events();
  void handle_replies();

  Monitor& monitor_;
  Session& session_;
  Input replies_;
  Input events_;
  EventDescriptor event_descriptor_;
  os::BusyPoller<> busy_poller_;  // used by the leader
  uint64_t event_frame_count_ = 0;
  uint64_t reply_frame_count_ = 0;
  std::optional<Frame> next_reply_;  // held until the Events frames that precede it are handled
  flatbuffers::FlatBufferBuilder builder_{256};
  std::vector<uint8_t> output_;
  size_t output_offset_ = 0;
  uint64_t written_bytes_ = 0;
  bool is_write_blocked_ = false;
  bool has_large_buffer_ = false;
  bool is_connected_ = true;
  bool has_leader_ = false;
  bool is_poll_requested_ = false;  // by a follower whose call does not block
};

}  // namespace banyan::client

#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <memory>

#include "os/io/file_descriptor.hpp"
#include "wire/frame.hpp"

namespace banyan::net {

// Frames over a local stream socket. An idle stream holds no buffer.
//
// Callbacks run from the io_context or inside read_available, never inside another call. They may
// call or destroy the stream, and none runs after its destruction.
class FrameStream {
 public:
  struct Callbacks {
    std::function<void(const Frame&)> on_frame;
    // End of stream, a read error or an oversized frame; after every frame that preceded it.
    std::function<void()> on_closed;
    // Optional. The send queue has become empty.
    std::function<void()> on_drained;
    // Optional. The frames of one event have been handled.
    std::function<void()> on_frames_handled;
    // Optional. Precedes the first frame with its writer's process id, or 0. The peer must not
    // write before the stream's construction.
    std::function<void(pid_t)> on_first_sender;
  };

  FrameStream(asio::io_context& context, os::FileDescriptor socket, Callbacks callbacks);
  FrameStream(const FrameStream&) = delete;
  FrameStream& operator=(const FrameStream&) = delete;
  // Writes the queued bytes that the socket accepts without blocking, and closes it.
  ~FrameStream();

  // Frames queued in one event are written together. After a write error frames are discarded. The
  // caller bounds the queue.
  void send_frame(Frame frame);
  // As send_frame, but the caller ends its frames with write_frames, which writes at once.
  // on_drained follows only if the socket does not accept them all.
  void queue_frame(Frame frame);
  void write_frames();
  size_t get_queued_bytes() const;
  // While reading is paused, neither on_frame nor on_closed runs, except inside read_available.
  void set_reading_paused(bool is_paused);
  // Handles everything that the peer has written so far, including its end of stream, even if
  // reading is paused. May be called from on_frame.
  void read_available();

 private:
  class State;

  std::shared_ptr<State> state_;
};

}  // namespace banyan::net

#pragma once

#include <functional>

#include "core/base/scheduler.hpp"
#include "os/memory/shared_memory.hpp"
#include "rank_abi/send_ring.hpp"

namespace banyan {

// The daemon's side of a SendRing. The rank may change the memory at any time, so every byte is
// copied before it is checked.
class SendRingReader {
 public:
  // They may call close_ring.
  struct Callbacks {
    std::function<void(const SendRing::Entry&, ByteSpan data)> on_message;
    std::function<void()> on_corrupt_ring;
  };

  // Maps the memfd that waits on `socket`. If it is absent or unusable, the ring stays detached.
  SendRingReader(Scheduler& scheduler, int socket, size_t size, Callbacks callbacks);

  // Handles the entries that follow no unhandled Send request.
  void drain_ring();
  void count_socket_fragment();
  void start_polling();
  void close_ring();

 private:
  void poll_ring();

  Callbacks callbacks_;
  os::SharedMapping mapping_;
  SendRing ring_;
  uint64_t read_offset_ = 0;
  uint32_t socket_fragment_count_ = 0;
  bool is_waiting_for_socket_ = false;  // polling resumes with the next Send request
  Timer poll_timer_;
};

}  // namespace banyan

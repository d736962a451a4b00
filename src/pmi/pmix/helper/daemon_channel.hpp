#pragma once

#include <mutex>

#include "wire/frame_reader.hpp"

namespace banyan::pmi {

// The helper's blocking connection to its daemon. Any thread may send; one thread receives.
class DaemonChannel {
 public:
  explicit DaemonChannel(int socket) : socket_(socket) {}

  // Returns once the daemon can read `frame`, so it precedes the exit of a rank that is answered
  // afterwards.
  void send_frame(const Frame& frame);
  // Throws std::runtime_error if the connection is closed.
  Frame receive_frame();

 private:
  int socket_;
  FrameReader reader_;
  std::mutex mutex_;
};

}  // namespace banyan::pmi

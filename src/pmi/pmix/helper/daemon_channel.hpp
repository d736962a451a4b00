#pragma once

#include <functional>
#include <map>
#include <mutex>

#include "wire/frame_reader.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The helper's blocking connection to its daemon. Any thread may send; one thread receives.
class DaemonChannel {
 public:
  using Completion =
      std::function<void(const wire::pmi::RequestCompletedT& response, const Bytes& payload)>;

  explicit DaemonChannel(int socket) : socket_(socket) {}

  // Returns once the daemon can read `frame`, so it precedes the exit of a rank that is answered
  // afterwards.
  void send_frame(const Frame& frame);
  // Returns the id for a request. `on_completed` runs inside complete_request.
  uint64_t add_request(Completion on_completed);
  void complete_request(const wire::pmi::RequestCompletedT& response, const Bytes& payload);
  // Throws std::runtime_error if the connection is closed.
  Frame receive_frame();

 private:
  int socket_;
  FrameReader reader_;
  std::mutex mutex_;
  uint64_t next_request_id_ = 0;
  std::map<uint64_t, Completion> requests_;
};

}  // namespace banyan::pmi

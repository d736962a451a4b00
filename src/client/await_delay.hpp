#pragma once

#include "client/deadline.hpp"

namespace banyan::client {

// How long receives from one source block before one of them tells that source, whose send window
// may be closed. Their times add up, because timeouts or other messages may end each one earlier.
class AwaitDelay {
 public:
  Deadline get_deadline() const {
    return Deadline(static_cast<int>(remaining_ns_ / Deadline::kNanosecondsPerMillisecond));
  }
  void add_blocked_time(int64_t duration_ns) {
    remaining_ns_ -= std::min(duration_ns, remaining_ns_);
  }

 private:
  int64_t remaining_ns_ = 100 * Deadline::kNanosecondsPerMillisecond;
};

}  // namespace banyan::client

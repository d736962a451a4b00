// Decides from TCP_INFO whether the peer's kernel has stopped answering. It counts the kernel's
// retransmissions as well as time, so neither a pause of this process nor a long round trip makes a
// link unreachable.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/scheduler.hpp"

namespace banyan::net {

struct TcpSample {
  bool is_connecting = false;
  bool has_outstanding_data = false;
  // Consecutive retransmissions, window probes or keepalive probes that got no answer.
  uint32_t unanswered_count = 0;
  // Acknowledged by the peer or received from it.
  uint64_t transferred_bytes = 0;
  Duration time_since_acknowledgement{};
  // A segment is unacknowledged, and the kernel has sent nothing for twice its shortest
  // retransmission timeout. Lost acknowledgements inflate its round-trip estimate, and the first
  // retransmission can then take many seconds.
  bool is_retransmission_overdue = false;
};

TcpSample sample_socket(int descriptor);

class StallDetector {
 public:
  // From a connect or a write to the first sample, and between samples that show no stall.
  static constexpr Duration kSampleInterval = std::chrono::seconds(1);

  // Returns true if the peer is unreachable.
  bool add_sample(const TcpSample& sample, TimePoint time, Duration min_write_stall_duration = {});
  Duration get_sample_interval() const;

 private:
  std::optional<TimePoint> stall_time_;
  uint64_t transferred_bytes_ = 0;
};

}  // namespace banyan::net

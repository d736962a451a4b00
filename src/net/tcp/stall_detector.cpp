#include "net/tcp/stall_detector.hpp"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <cstddef>

namespace banyan::net {

using namespace std::chrono_literals;

TcpSample sample_socket(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof info;
  if (getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) return {};
  // A paused peer answers retransmissions into its closed window without acknowledging them.
  const bool is_window_closed = size > offsetof(tcp_info, tcpi_snd_wnd) && info.tcpi_snd_wnd == 0;
  constexpr uint8_t kSynSentState = 2;  // TCP_SYN_SENT; its header conflicts with linux/tcp.h
  const bool is_connecting = info.tcpi_state == kSynSentState;
  // After these retransmissions, about 6 s, arriving data only shows that smaller packets pass.
  constexpr uint8_t kMaxRetransmissionCount = 5;
  const bool is_segment_lost =
      !is_window_closed && info.tcpi_retransmits >= kMaxRetransmissionCount;
  constexpr uint32_t kRetransmissionDeadlineMs = 400;
  return {
      .is_connecting = is_connecting,
      .has_outstanding_data = info.tcpi_unacked > 0 || info.tcpi_notsent_bytes > 0,
      .unanswered_count = is_window_closed && !is_connecting
                              ? info.tcpi_probes
                              : std::max(info.tcpi_probes, info.tcpi_retransmits),
      .transferred_bytes = info.tcpi_bytes_acked + (is_segment_lost ? 0 : info.tcpi_bytes_received),
      .time_since_acknowledgement = std::chrono::milliseconds(info.tcpi_last_ack_recv),
      .is_retransmission_overdue = !is_window_closed && info.tcpi_unacked > 0 &&
                                   info.tcpi_last_data_sent >= kRetransmissionDeadlineMs};
}

bool StallDetector::add_sample(const TcpSample& sample, TimePoint time,
                               Duration min_write_stall_duration) {
  const bool is_stalled = sample.is_connecting || sample.unanswered_count > 0;
  if (std::exchange(transferred_bytes_, sample.transferred_bytes) != sample.transferred_bytes ||
      !is_stalled) {
    stall_time_.reset();
  }
  if (!is_stalled) return false;
  if (!stall_time_) stall_time_ = time;
  const Duration stall_duration = time - *stall_time_;
  // The stall began up to kSampleInterval before the first sample that showed it.
  if (sample.is_connecting) return sample.unanswered_count > 0 && stall_duration >= 1s;
  if (stall_duration < min_write_stall_duration) return false;
  if (sample.unanswered_count >= 3) return stall_duration >= 750ms;
  return stall_duration >= 2s && sample.time_since_acknowledgement >= stall_duration;
}

Duration StallDetector::get_sample_interval() const {
  return stall_time_ ? 250ms : kSampleInterval;
}

}  // namespace banyan::net

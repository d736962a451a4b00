// The TCP model behind simulated_network.hpp. Tests do not include this file.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <vector>

#include "support/simulated_network.hpp"

namespace banyan::test {

// One end of a link.
class SimulatedSocket : public std::enable_shared_from_this<SimulatedSocket> {
 public:
  SimulatedSocket(SimulatedTransport& transport, SimulatedProcess& remote_process);

  LinkId get_link() const { return link_; }
  ProcessIndex get_remote_index() const { return remote_process_.get_index(); }
  bool is_stalled() const;
  void connect(uint64_t incarnation);
  void send_frame(Frame frame);
  void close();
  // Discards the stalled segments, and sends one reset that may be lost.
  void abort();
  // Fails this end and its peer, each after a random delay.
  void inject_reset();

 private:
  enum class Kind : uint8_t { kSyn, kSynAck, kHello, kWelcome, kData, kFin, kReset, kRefusal };
  struct Segment {
    Kind kind;
    Frame frame;
    Duration cpu_time{};  // of each end
  };

  void send_segment(Segment segment);
  void start_stall(Duration retransmit_timeout);
  void schedule_retransmission(Duration timeout);
  void transmit_segment(Segment segment);
  // Charges the sender's CPU and both network interfaces. Returns the last byte's departure time.
  TimePoint charge_transmission(Segment& segment, const CostModel& costs);
  // Returns when a packet that leaves at `departure_time` has passed the tunnels of both machines.
  TimePoint pass_tunnels(TimePoint departure_time, const CostModel& costs);
  void deliver_segment(Segment segment);
  void deliver_syn();
  void schedule_kernel_reply(Kind kind);
  void receive_segment(Segment segment);
  void handle_segment(const Segment& segment);
  void fail(CloseReason reason);

  SimulatedTransport& transport_;
  SimulatedProcess& process_;
  SimulatedProcess& remote_process_;
  SimulatedNetwork& network_;
  LinkId link_;
  std::weak_ptr<SimulatedSocket> peer_;
  uint64_t expected_incarnation_ = 0;
  bool is_open_ = true;      // for the process
  bool is_visible_ = false;  // the handler knows the link
  bool has_failed_ = false;  // in the kernel
  bool is_established_ = false;
  bool is_handshake_complete_ = false;
  std::vector<Frame> frames_before_handshake_;
  std::optional<TimePoint> stall_time_;
  std::vector<Segment> stalled_segments_;
  TimePoint last_arrival_time_;
  TimePoint last_packet_time_;
  // From the first retransmission of a packet that waits in a tunnel, until it has passed.
  TimePoint tunnel_stall_time_;
  TimePoint tunnel_exit_time_;
  TimePoint uplink_busy_until_;
  TimePoint downlink_busy_until_;
};

class SimulatedTransport : public Transport {
 public:
  SimulatedTransport(SimulatedProcess& process, SimulatedService service)
      : process_(process), service_(service) {}

  void set_handler(LinkHandler* handler) override;
  LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override;
  void send_frame(LinkId link, Frame frame) override;
  void close_link(LinkId link) override;
  void abort_link(LinkId link) override;
  bool is_link_stalled(LinkId link) const override;

  void close_all_links();
  const auto& get_sockets() const { return sockets_; }

 private:
  friend class SimulatedSocket;

  std::shared_ptr<SimulatedSocket> create_socket(SimulatedProcess& remote_process);
  // Runs `event` once the process is running and has a handler.
  void run_event(std::function<void()> event, Duration cpu_time = {}, bool is_accept = false);

  SimulatedProcess& process_;
  SimulatedService service_;
  LinkHandler* handler_ = nullptr;
  std::deque<std::function<void()>> events_without_handler_;
  std::map<LinkId, std::shared_ptr<SimulatedSocket>> sockets_;
};

}  // namespace banyan::test

#include "support/simulated_socket.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

// Linux defaults.
constexpr Duration kMinRetransmitTimeout = 200ms;
constexpr Duration kMaxRetransmitTimeout = 120s;
constexpr Duration kSynRetransmitTimeout = 1s;
constexpr Duration kConnectTimeout = 127s;
constexpr Duration kDefaultUnacknowledgedTimeout = 924s;
// As in net::Network.
constexpr Duration kClientUnacknowledgedTimeout = 8s;

}  // namespace

SimulatedSocket::SimulatedSocket(SimulatedTransport& transport, SimulatedProcess& remote_process)
    : transport_(transport),
      process_(transport.process_),
      remote_process_(remote_process),
      network_(process_.network_),
      link_(++network_.last_link_id_) {}

// The kernel's first retransmission timeout follows a loss probe.
bool SimulatedSocket::is_stalled() const {
  const TimePoint now = network_.scheduler_.get_time();
  return !is_established_ || (stall_time_ && now > *stall_time_ + 2 * kMinRetransmitTimeout) ||
         (tunnel_stall_time_ < now && now < tunnel_exit_time_);
}

void SimulatedSocket::connect(uint64_t incarnation) {
  expected_incarnation_ = incarnation;
  is_visible_ = true;
  send_segment({Kind::kSyn});
}

void SimulatedSocket::send_frame(Frame frame) {
  ++process_.counters_.frames_sent;
  process_.counters_.bytes_sent += get_encoded_size(frame);
  if (is_handshake_complete_) {
    send_segment({Kind::kData, std::move(frame)});
  } else {
    frames_before_handshake_.push_back(std::move(frame));
  }
}

void SimulatedSocket::close() {
  const auto self = shared_from_this();
  is_open_ = false;
  if (is_established_) {
    send_segment({Kind::kFin});
  } else {
    has_failed_ = true;
  }
  transport_.sockets_.erase(link_);
}

void SimulatedSocket::abort() {
  if (is_established_ && process_.is_machine_up_ &&
      network_.is_reachable(process_, remote_process_) &&
      !network_.draw_loss(process_, remote_process_)) {
    transmit_segment({Kind::kReset});
  }
  has_failed_ = true;
  close();
}

void SimulatedSocket::inject_reset() {
  const Duration max_delay = 2 * (network_.conditions_.delay + network_.conditions_.jitter);
  for (const auto& socket : {shared_from_this(), peer_.lock()}) {
    if (!socket) continue;
    network_.scheduler_.schedule_task(network_.draw_duration(max_delay),
                                      [socket] { socket->fail(CloseReason::kReset); });
  }
}

void SimulatedSocket::send_segment(Segment segment) {
  if (has_failed_ || !process_.is_machine_up_) return;
  if (stall_time_) {
    stalled_segments_.push_back(std::move(segment));
    return;
  }
  const bool is_syn = segment.kind == Kind::kSyn;
  const bool is_acknowledged = network_.is_reachable(remote_process_, process_);
  const bool is_delivered = network_.is_reachable(process_, remote_process_) &&
                            !network_.draw_loss(process_, remote_process_) &&
                            (is_acknowledged || !is_syn);
  if (is_delivered) {
    transmit_segment(std::move(segment));
  } else {
    stalled_segments_.push_back(std::move(segment));
  }
  if (!is_delivered || !is_acknowledged) {
    start_stall(is_syn ? kSynRetransmitTimeout : kMinRetransmitTimeout);
  }
}

void SimulatedSocket::start_stall(Duration retransmit_timeout) {
  stall_time_ = network_.scheduler_.get_time();
  schedule_retransmission(retransmit_timeout);
  Duration timeout = network_.conditions_.unacknowledged_timeout;
  if (is_established_) timeout += retransmit_timeout;
  if (transport_.service_ == SimulatedService::kLaunch) {
    timeout = is_established_ ? kDefaultUnacknowledgedTimeout : kConnectTimeout;
  } else if (transport_.service_ == SimulatedService::kMembership && is_established_) {
    timeout = kDefaultUnacknowledgedTimeout;
  } else if (transport_.service_ == SimulatedService::kClient && is_established_) {
    timeout = kClientUnacknowledgedTimeout;
  }
  network_.scheduler_.schedule_task(timeout, [weak_self = weak_from_this(), start = stall_time_] {
    const auto self = weak_self.lock();
    if (self && self->stall_time_ == start) self->fail(CloseReason::kUnreachable);
  });
}

void SimulatedSocket::schedule_retransmission(Duration timeout) {
  network_.scheduler_.schedule_task(timeout, [this, self = shared_from_this(), timeout] {
    if (has_failed_ || !process_.is_machine_up_) return;
    if (!network_.is_reachable(process_, remote_process_) ||
        !network_.is_reachable(remote_process_, process_) ||
        network_.draw_loss(process_, remote_process_)) {
      schedule_retransmission(std::min(2 * timeout, kMaxRetransmitTimeout));
      return;
    }
    stall_time_.reset();
    for (Segment& segment : std::exchange(stalled_segments_, {})) {
      transmit_segment(std::move(segment));
    }
  });
}

void SimulatedSocket::transmit_segment(Segment segment) {
  const TimePoint now = network_.scheduler_.get_time();
  const NetworkConditions& conditions = network_.conditions_;
  const TimePoint departure_time =
      (conditions.costs ? charge_transmission(segment, *conditions.costs) : now) +
      (segment.kind == Kind::kSyn ? conditions.connect_delay : Duration());
  last_arrival_time_ = std::max(last_arrival_time_, departure_time + conditions.delay +
                                                        network_.draw_duration(conditions.jitter));
  network_.scheduler_.schedule_task(
      last_arrival_time_ - now,
      [self = shared_from_this(), segment = std::move(segment)]() mutable {
        self->deliver_segment(std::move(segment));
      });
}

TimePoint SimulatedSocket::charge_transmission(Segment& segment, const CostModel& costs) {
  const TimePoint now = network_.scheduler_.get_time();
  if (segment.kind == Kind::kSynAck) return pass_tunnels(now, costs);  // from the kernel
  const size_t byte_count = segment.kind == Kind::kData ? get_encoded_size(segment.frame) : 0;
  segment.cpu_time = costs.frame_time + get_transfer_time(byte_count, costs.cpu_bytes_per_second);
  const bool is_new_packet = std::exchange(last_packet_time_, now) != now;
  if (is_new_packet) segment.cpu_time += costs.packet_time;
  if (segment.kind == Kind::kHello) segment.cpu_time += costs.connection_time;
  const bool is_accept = segment.kind == Kind::kWelcome || segment.kind == Kind::kRefusal;
  const TimePoint write_time = process_.add_cpu_time(
      is_accept ? process_.monitor_thread_ : process_.get_thread(transport_.service_),
      segment.cpu_time);
  if (process_.machine_ == remote_process_.machine_) return write_time;
  const Duration transfer_time = get_transfer_time(byte_count, costs.network_bytes_per_second);
  process_.machine_->uplink.add_work(now, uplink_busy_until_, transfer_time);
  remote_process_.machine_->downlink.add_work(now, downlink_busy_until_, transfer_time);
  const TimePoint time = std::max({write_time, uplink_busy_until_, downlink_busy_until_});
  return is_new_packet ? pass_tunnels(time, costs) : time;
}

TimePoint SimulatedSocket::pass_tunnels(TimePoint departure_time, const CostModel& costs) {
  if (process_.machine_ == remote_process_.machine_) return departure_time;
  const TimePoint now = network_.scheduler_.get_time();
  const Duration work = costs.packet_time * costs.starvation_factor;
  // Each queue is entered now, so that one slow machine does not hold up the other's queue.
  const Duration delay = (process_.machine_->pass_tunnel(now, work) - now) +
                         (remote_process_.machine_->pass_tunnel(now, work) - now);
  if (delay < 2 * kMinRetransmitTimeout) return departure_time + delay;
  if (tunnel_exit_time_ < now) tunnel_stall_time_ = now + 2 * kMinRetransmitTimeout;
  tunnel_exit_time_ = now + delay;
  const Duration timeout = network_.conditions_.unacknowledged_timeout;
  if (delay > timeout && transport_.service_ == SimulatedService::kMesh) {
    network_.scheduler_.schedule_task(timeout, [weak_self = weak_from_this()] {
      if (const auto self = weak_self.lock()) self->fail(CloseReason::kUnreachable);
    });
  }
  return departure_time + delay;
}

void SimulatedSocket::deliver_segment(Segment segment) {
  if (!remote_process_.is_machine_up_) {
    if (!stall_time_ && !has_failed_) start_stall(kMinRetransmitTimeout);
  } else if (segment.kind == Kind::kSyn) {
    deliver_syn();
  } else if (const auto peer = peer_.lock(); peer && peer->is_open_ && !peer->has_failed_) {
    peer->receive_segment(std::move(segment));
  } else if (peer && !peer->has_failed_) {
    // The reset follows the data that the peer sent before it closed.
    if (segment.kind != Kind::kReset) peer->send_segment({Kind::kReset});
  } else {
    schedule_kernel_reply(Kind::kReset);
  }
}

void SimulatedSocket::deliver_syn() {
  if (!remote_process_.is_alive_ ||
      network_.rejected_paths_.contains({process_.index_, remote_process_.index_})) {
    schedule_kernel_reply(Kind::kRefusal);
    return;
  }
  const auto peer =
      remote_process_.transports_[static_cast<size_t>(transport_.service_)]->create_socket(
          process_);
  ++remote_process_.counters_.links_accepted;
  peer_ = peer;
  peer->peer_ = weak_from_this();
  peer->expected_incarnation_ = expected_incarnation_;
  peer->is_established_ = true;
  peer->send_segment({Kind::kSynAck});
}

void SimulatedSocket::schedule_kernel_reply(Kind kind) {
  if (!network_.is_reachable(remote_process_, process_)) return;
  network_.scheduler_.schedule_task(network_.conditions_.delay, [self = shared_from_this(), kind] {
    self->receive_segment({kind});
  });
}

void SimulatedSocket::receive_segment(Segment segment) {
  switch (segment.kind) {
    case Kind::kSynAck:
      is_established_ = true;
      send_segment({Kind::kHello});
      break;
    case Kind::kFin:
    case Kind::kReset:
      fail(CloseReason::kReset);
      break;
    case Kind::kRefusal:
      fail(CloseReason::kRefused);
      break;
    default:
      const Duration cpu_time = segment.cpu_time;
      const bool is_accept = segment.kind == Kind::kHello;
      transport_.run_event(
          [self = shared_from_this(), segment = std::move(segment)] {
            if (self->is_open_) self->handle_segment(segment);
          },
          cpu_time, is_accept);
  }
}

void SimulatedSocket::handle_segment(const Segment& segment) {
  if (segment.kind == Kind::kData) {
    is_visible_ = true;
    ++process_.counters_.frames_received;
    transport_.handler_->on_frame(link_, segment.frame);
  } else if (segment.kind == Kind::kWelcome) {
    is_handshake_complete_ = true;
    for (Frame& frame : std::exchange(frames_before_handshake_, {})) {
      send_segment({Kind::kData, std::move(frame)});
    }
    transport_.handler_->on_link_connected(link_);
  } else if (expected_incarnation_ == process_.incarnation_) {
    is_handshake_complete_ = true;
    send_segment({Kind::kWelcome});
  } else {
    send_segment({Kind::kRefusal});
    close();
  }
}

void SimulatedSocket::fail(CloseReason reason) {
  if (std::exchange(has_failed_, true)) return;
  stalled_segments_.clear();
  transport_.run_event([this, self = shared_from_this(), reason] {
    if (!is_open_) return;
    close();
    if (is_visible_) transport_.handler_->on_link_closed(link_, reason, "simulated link failure");
  });
}

void SimulatedTransport::set_handler(LinkHandler* handler) {
  handler_ = handler;
  if (!events_without_handler_.empty()) process_.schedule_task({}, [this] { run_event([] {}); });
}

void SimulatedTransport::run_event(std::function<void()> event, Duration cpu_time, bool is_accept) {
  auto& thread = is_accept ? process_.monitor_thread_ : process_.get_thread(service_);
  process_.queue_link_event(thread, cpu_time, [this, event = std::move(event)]() mutable {
    events_without_handler_.push_back(std::move(event));
    while (handler_ != nullptr && process_.is_alive_ && !events_without_handler_.empty()) {
      const auto next_event = std::move(events_without_handler_.front());
      events_without_handler_.pop_front();
      next_event();
    }
  });
}

std::shared_ptr<SimulatedSocket> SimulatedTransport::create_socket(
    SimulatedProcess& remote_process) {
  auto socket = std::make_shared<SimulatedSocket>(*this, remote_process);
  sockets_.emplace(socket->get_link(), socket);
  return socket;
}

LinkId SimulatedTransport::open_link(const Endpoint& endpoint, uint64_t incarnation) {
  SimulatedProcess* remote_process = process_.network_.find_process(endpoint);
  if (remote_process == nullptr) throw std::invalid_argument("no process listens on `endpoint`");
  ++process_.counters_.links_opened;
  const auto socket = create_socket(*remote_process);
  if (process_.is_alive_) socket->connect(incarnation);
  return socket->get_link();
}

void SimulatedTransport::send_frame(LinkId link, Frame frame) {
  const auto entry = sockets_.find(link);
  if (entry != sockets_.end()) entry->second->send_frame(std::move(frame));
}

void SimulatedTransport::close_link(LinkId link) {
  const auto entry = sockets_.find(link);
  if (entry != sockets_.end()) entry->second->close();
}

void SimulatedTransport::abort_link(LinkId link) {
  const auto entry = sockets_.find(link);
  if (entry != sockets_.end()) entry->second->abort();
}

bool SimulatedTransport::is_link_stalled(LinkId link) const {
  const auto entry = sockets_.find(link);
  return entry != sockets_.end() && entry->second->is_stalled();
}

void SimulatedTransport::close_all_links() {
  while (!sockets_.empty()) sockets_.begin()->second->close();
}

}  // namespace banyan::test

// The lossless stream of frames between this node and one peer on one channel.
//
// Each direction numbers its frames by counting them. The sender retains a frame until a lazy,
// cumulative acknowledgement covers it; the receiver accepts only the next number. Frames take one
// route at a time: a direct link, or a relay node that keeps no state and may lose them.
//
// No timer resends anything. A sender that has lost its route, or sees no acknowledgement, sends a
// small probe, and the answer's count shows which frames were lost. While direct connections fail,
// each round also probes through a few more relays, and the first to answer becomes the route. A
// link that stalls may be bypassed in the same way, before the transport fails it.
//
// A firewall may block all of this side's connects, those to relays too. So a round without a route
// or a TCP connection also asks the peer to dial.
//
// If both sides connect at once, each sends on its own link until move_to_accepted_link.
//
// A session of Channel::kForwarded has no link and one permanent route, whose `relay` is the peer.
// That route loses or reorders frames only when a node on it dies, which the same probes find.
#pragma once

#include <deque>
#include <optional>

#include "core/mesh/mesh.hpp"
#include "wire/mesh_generated.h"

namespace banyan {

struct MeshRoute {
  LinkId link = 0;  // 0: through `relay`
  NodeIndex relay = 0;

  bool is_direct() const { return link != 0; }
  bool operator==(const MeshRoute&) const = default;
};

class MeshSession {
 public:
  // No call destroys a session.
  class Carrier {
   public:
    virtual ~Carrier() = default;
    virtual LinkId open_link(MeshSession& session) = 0;
    virtual void close_link(LinkId link) = 0;
    virtual void abort_link(LinkId link) = 0;
    virtual bool is_link_stalled(LinkId link) const = 0;
    virtual void send_on_route(const MeshSession& session, MeshRoute route, Frame frame,
                               uint64_t sequence) = 0;
    // Returns the next candidate at or after `cursor` and advances it; nullopt if there is none.
    virtual std::optional<NodeIndex> select_relay(NodeIndex peer, uint32_t& cursor) const = 0;
    // The relay through which heartbeats reach `peer` or this node, if they need one.
    virtual std::optional<NodeIndex> find_known_relay(NodeIndex peer) const = 0;
    // Whether a peer's route to this node has recently led through the root.
    virtual bool has_root_relayed() const = 0;
    virtual void request_dial(const MeshSession& session, NodeIndex dialer) = 0;
    virtual void count_resent_frames(uint64_t frame_count) = 0;
  };

  MeshSession(Scheduler& scheduler, Carrier& carrier, NodeIndex peer, Channel channel);

  NodeIndex get_peer() const { return peer_; }
  Channel get_channel() const { return channel_; }

  void send_frame(Frame frame);
  void copy_retained_payloads(const std::function<bool(const Bytes&)>& is_selected);
  // Returns the direct link, which may still be connecting, or 0 during a backoff.
  LinkId ensure_link();
  // Does nothing unless each direction works on a direct link of its own. Resends no frame.
  void move_to_accepted_link();
  // Returns true if `frame` was a probe, an answer or an acknowledgement, which have no number.
  bool handle_unnumbered_frame(MeshRoute route, const Frame& frame);
  // Returns true if `frame` is the next one to deliver.
  bool accept_frame(MeshRoute route, const Frame& frame, uint64_t sequence);
  // If a frame that was queued before the previous call is unacknowledged, and no working link has
  // it, probes through relays at once. `known_relay` is always among them.
  void check_for_stall(std::optional<NodeIndex> known_relay);
  // Replaces a link that waits in a backoff, TCP's or this session's.
  void redial_if_stalled();
  // Asks the peer which of the unacknowledged frames it has received.
  void probe_routes();
  // Sends the delayed acknowledgement now, if one is pending and its route is `link`.
  void flush_acknowledgement(LinkId link);
  // The peer has exited: the session opens no further link and sends no further probe.
  void stop();

  void handle_link_connected();
  void handle_link_accepted(LinkId link);
  void handle_link_closed(LinkId link, CloseReason reason);
  // The peer has sent a frame on a direct link.
  void reset_backoff() { link_failure_count_ = 0; }
  void handle_relay_lost(NodeIndex relay);

 private:
  void abandon_link();
  void activate_route(MeshRoute route);
  void transmit_frames();
  void release_frames(uint64_t received_count);
  void send_probe(MeshRoute route);
  void handle_answer(MeshRoute route, const wire::MeshProbeAnswer& answer);
  void repeat_overtaking_probe(MeshRoute route);
  void probe_relays(bool includes_root = true);
  void request_dials();
  void start_stall_timer(Duration delay);
  bool has_costly_backlog() const;
  // Whether the retained frames wait for a direct link that may be losing packets, and are worth
  // resending through a relay.
  bool is_blocked_by_link() const;
  void bypass_stalled_link();
  void start_probe_timer();
  void handle_probe_timeout();
  void send_acknowledgement();

  Scheduler& scheduler_;
  Carrier& carrier_;
  NodeIndex peer_;
  Channel channel_;

  LinkId link_ = 0;           // the link that this side sends on
  LinkId accepted_link_ = 0;  // the newest link that the peer opened
  // The previous link_ during move_to_accepted_link. Probes stay on it, because on the new link
  // they could overtake its frames and report them lost.
  LinkId draining_link_ = 0;
  bool is_link_connected_ = false;
  bool is_stopped_ = false;
  bool needs_relay_ = false;
  uint32_t link_failure_count_ = 0;
  TimePoint dial_time_;
  Timer connect_timer_;
  Timer backoff_timer_;

  std::deque<Frame> retained_frames_;  // numbered from acknowledged_count_
  uint64_t acknowledged_count_ = 0;
  uint64_t sent_count_ = 0;
  uint64_t checked_count_ = 0;  // frames queued before the last check_for_stall
  uint64_t overdue_count_ = 0;  // and before the one that preceded it
  // overdue_count_ when a relayed answer last showed that the running peer lacks such frames.
  uint64_t overtaken_count_ = 0;
  std::optional<MeshRoute> route_;
  uint64_t route_generation_ = 0;
  uint32_t relay_cursor_ = 0;
  // Probe timeouts since the peer last acknowledged a frame or answered.
  uint32_t silent_round_count_ = 0;
  bool has_progress_ = false;
  Timer probe_timer_;
  uint32_t bypass_attempt_count_ = 0;
  Timer stall_timer_;

  uint64_t received_count_ = 0;
  MeshRoute reply_route_;
  size_t unacknowledged_bytes_ = 0;
  size_t unacknowledged_payload_bytes_ = 0;
  TimePoint piggyback_time_;
  Timer acknowledgement_timer_;
};

}  // namespace banyan

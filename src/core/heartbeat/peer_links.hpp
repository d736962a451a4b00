// Best-effort delivery to any process, over links that are opened on demand. A sender repeats what
// matters every round, so nothing queues: a peer that has no working link gets only the newest
// frame of each type, once it has one.
//
// TCP's backoff can silence a link long after an outage, so a stalled link is redialed each round.
// The oldest attempt stays open meanwhile, because first contact with a peer can take seconds.
// The nodes of another machine share its path, so a DialWindow paces the dials to them.
#pragma once

#include <functional>
#include <map>

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/dial_window.hpp"

namespace banyan::membership {

class PeerLinks final : private LinkHandler {
 public:
  struct Callbacks {
    // `peer` is empty for a link that the other end has opened.
    std::function<void(LinkId link, std::optional<NodeIndex> peer, const Frame&)> on_frame;
    std::function<void(NodeIndex peer)> on_refused;
    std::function<void(LinkId link)> on_incoming_link_closed;
  };

  // Is the handler of the context's transport until its destruction, which closes all links.
  PeerLinks(const Context& context, Callbacks callbacks);
  PeerLinks(const PeerLinks&) = delete;
  PeerLinks& operator=(const PeerLinks&) = delete;
  ~PeerLinks() override;

  void send_frame(NodeIndex node, const Frame& frame);
  // Opens a link that `node` may adopt as its own, and sends `frame` on it, unless the last such
  // link still makes progress. On this side it then counts as incoming, and its refusal proves
  // nothing.
  void offer_link(NodeIndex node, const Frame& frame);
  // The other end of offer_link. Closes `link` unless the link to `node` has stalled or closed.
  void adopt_link(LinkId link, NodeIndex node);
  // Whether the kernel of `node` answers, as it does while its daemon is paused.
  bool has_path(NodeIndex node) const;
  // Whether a link to `node` is established, even if it has stalled.
  bool has_link(NodeIndex node) const { return peers_.contains(node) && peers_.at(node).link != 0; }
  // On every open link, in both directions.
  void broadcast_frame(const Frame& frame);
  // Tells the peers that the context's view declares dead, and closes their links.
  void close_dead_peers();
  // Tells the sender, and returns true, if the context's view declares `node` dead.
  bool reject_dead_sender(LinkId link, NodeIndex node) const;
  void close_peer(NodeIndex node);
  // Closes the links that recent rounds have not used, except those to `kept_peers`. A link on
  // which the peer has answered stays for kFailureTimeout.
  void close_idle_links(const std::vector<NodeIndex>& kept_peers);

 private:
  struct Peer {
    LinkId link = 0;
    std::vector<LinkId> attempts;  // oldest first
    std::map<uint32_t, Frame> newest_frames;
    TimePoint send_time;
    TimePoint dial_time = TimePoint::min();
    uint32_t reset_count = 0;  // since the last send
    // Both since the last frame from the peer. A stall in one direction hides one in the other.
    bool has_sent = false;
    bool has_stalled = false;
  };

  void on_link_connected(LinkId link) override;
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void open_attempt(NodeIndex node, Peer& peer);
  // Returns the new link, or 0 if `node` no longer needs one.
  LinkId open_deferred_attempt(NodeIndex node);
  void resume_sending(Peer& peer);
  void close_outgoing_link(LinkId link);

  const Context& context_;
  Callbacks callbacks_;
  std::map<NodeIndex, Peer> peers_;
  std::map<LinkId, NodeIndex> outgoing_links_;
  std::map<LinkId, TimePoint> incoming_links_;  // with the time of the last frame
  LinkId offered_link_ = 0;                     // until its first frame
  DialWindow dial_window_{context_, std::bind_front(&PeerLinks::open_deferred_attempt, this)};
};

}  // namespace banyan::membership

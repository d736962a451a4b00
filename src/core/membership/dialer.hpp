// Keeps one outgoing link to each of a set of peers.
//
// Attempts overlap. The oldest stays open, because first contact with a peer can take seconds, and
// new ones follow, because TCP's backoff can silence an old one long after a blackout has ended.
// The first attempt to connect replaces the peer's link. A link that closes is dialed again.
//
// With thousands of peers, groups of nodes take turns in time slots, which bounds the open sockets.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/membership/context.hpp"

namespace banyan::membership {

class Dialer {
 public:
  explicit Dialer(const Context& context) : context_(context) {}
  Dialer(const Dialer&) = delete;
  Dialer& operator=(const Dialer&) = delete;
  ~Dialer();

  // Starts attempts unless they are running. An existing link stays usable meanwhile.
  void dial_peer(NodeIndex node);
  // The current link works: ends the attempts and resets the backoff.
  void confirm_link(NodeIndex node);
  void remove_peer(NodeIndex node);
  std::optional<LinkId> find_link(NodeIndex node) const;
  std::optional<NodeIndex> find_peer(LinkId link) const;

  // `link` must be one for which find_peer has a result.
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, CloseReason reason);

 private:
  struct Peer {
    explicit Peer(Scheduler& scheduler) : attempt_timer(scheduler) {}

    std::optional<LinkId> link;
    std::vector<LinkId> attempts;  // oldest first
    // Both since the last confirm_link.
    uint32_t attempt_count = 0;
    uint32_t close_count = 0;
    Timer attempt_timer;
  };

  void start_attempt(NodeIndex node);
  void wait_for_time_slot(NodeIndex node);
  void open_attempt(NodeIndex node);
  void cancel_attempts(Peer& peer);
  void close_link(LinkId link);

  const Context& context_;
  std::map<NodeIndex, Peer> peers_;
  std::unordered_map<LinkId, NodeIndex> link_peers_;
};

}  // namespace banyan::membership

// A node's side of the links from its watchers: answers heartbeats and reports changes.
//
// A node whose last watcher has closed its link connects to the root until the next heartbeat
// arrives. That is how it learns that it has been declared dead, or that the root has crashed.
#pragma once

#include <map>

#include "core/membership/watcher.hpp"

namespace banyan::membership {

class Responder {
 public:
  Responder(const Context& context, Watcher& watcher, uint64_t seed);
  ~Responder();

  // Also passes the root's probe targets to the Watcher, for as long as the root's link lasts.
  void answer_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat);
  // The Watcher's reachability has changed.
  void schedule_report();
  // Closes the links of watchers that are dead or have sent nothing for kLeaseDuration.
  void close_stale_links();

  bool is_inquiry_link(LinkId link) const { return root_dialer_.find_peer(link).has_value(); }
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, CloseReason reason);

 private:
  struct WatcherLink {
    LinkId link = 0;
    TimePoint heartbeat_time;
    bool needs_report = false;
  };

  void send_report(WatcherLink& watcher_link);
  void remove_watcher(NodeIndex node);

  const Context& context_;
  Watcher& watcher_;
  std::map<NodeIndex, WatcherLink> watcher_links_;
  Timer report_timer_;
  Dialer root_dialer_;
  Duration inquiry_delay_;
  Timer inquiry_timer_;
};

}  // namespace banyan::membership

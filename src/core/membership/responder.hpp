// A node's side of the links from its watchers: answers heartbeats and reports changes.
//
// A node whose last watcher has closed its link runs a RootInquiry until the next heartbeat
// arrives.
#pragma once

#include <map>

#include "core/membership/root_inquiry.hpp"
#include "core/membership/watcher.hpp"

namespace banyan::membership {

class Responder {
 public:
  Responder(const Context& context, Watcher& watcher, uint64_t seed);
  ~Responder();

  // Also passes the root's probe targets to the Watcher, for as long as the root's link lasts.
  void answer_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat);
  // A child of the root that has no watcher starts a RootInquiry, since it has no link whose
  // closure would reveal the root's crash.
  void expect_heartbeat();
  // The Watcher's reachability has changed. A watcher that has been silent for kVerdictDelay gets
  // no report until its next heartbeat.
  void schedule_report();
  // A child has answered: repeats the reports that lagged by more than kMaxRoundLag.
  void refresh_lagging_reports();
  // Closes the links of watchers that are dead or have sent nothing for kLeaseDuration.
  void close_stale_links();

  bool is_watched_by_root() const { return watcher_links_.contains(kRootNode); }
  void broadcast_frame(const Frame& frame);

  RootInquiry& get_inquiry() { return inquiry_; }
  void handle_closed(LinkId link, CloseReason reason);

 private:
  struct WatcherLink {
    LinkId link = 0;
    TimePoint heartbeat_time;
    bool needs_report = false;
    uint64_t reported_round = 0;
  };

  void send_report(WatcherLink& watcher_link);
  void remove_watcher(NodeIndex node);

  const Context& context_;
  Watcher& watcher_;
  std::map<NodeIndex, WatcherLink> watcher_links_;
  Timer report_timer_;
  RootInquiry inquiry_;
  Duration inquiry_delay_;
};

}  // namespace banyan::membership

#include "core/membership/responder.hpp"

#include <algorithm>
#include <random>

#include "core/membership/timing.hpp"

namespace banyan::membership {
namespace {

// The delay is between one and two times this. After a parent's crash the new parent usually
// connects sooner.
constexpr Duration kMinInquiryDelay = milliseconds(250);

}  // namespace

Responder::Responder(const Context& context, Watcher& watcher, uint64_t seed)
    : context_(context),
      watcher_(watcher),
      report_timer_(context.scheduler),
      inquiry_(context),
      inquiry_delay_(kMinInquiryDelay +
                     Duration(std::mt19937_64(seed)() % kMinInquiryDelay.count())) {}

Responder::~Responder() {
  for (const auto& [node, watcher_link] : watcher_links_) {
    context_.transport.close_link(watcher_link.link);
  }
}

void Responder::answer_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat) {
  inquiry_.cancel();
  const auto [entry, is_new] = watcher_links_.try_emplace(heartbeat.watcher);
  if (!is_new && entry->second.link != link) context_.transport.close_link(entry->second.link);
  entry->second = {link, context_.get_time()};
  if (heartbeat.watcher == kRootNode) {
    watcher_.set_probe_targets(IndexSet::from_wire(heartbeat.probe_targets));
  }
  send_report(entry->second);
  close_stale_links();
}

void Responder::expect_heartbeat() {
  if (watcher_links_.empty() && context_.tree.get_parent(context_.self) == kRootNode) {
    inquiry_.start(kMinInquiryDelay);
  }
}

void Responder::schedule_report() {
  for (auto& [node, watcher_link] : watcher_links_) watcher_link.needs_report = true;
  report_timer_.start_unless_pending(kReportBatchDelay, [this] {
    for (auto& [node, watcher_link] : watcher_links_) {
      // A report from a node that receives nothing would restart its detection.
      const bool is_overdue = context_.get_time() > watcher_link.heartbeat_time + kVerdictDelay;
      if (watcher_link.needs_report && !is_overdue) send_report(watcher_link);
    }
  });
}

void Responder::refresh_lagging_reports() {
  const auto needs_refresh = [this](const auto& entry) {
    const uint64_t round = entry.second.reported_round;
    return round + kMaxRoundLag < watcher_.get_round() && round < watcher_.get_confirmed_round();
  };
  if (std::ranges::any_of(watcher_links_, needs_refresh)) schedule_report();
}

void Responder::send_report(WatcherLink& watcher_link) {
  watcher_.expire_reports();
  watcher_link.needs_report = false;
  wire::MembershipReportT report = watcher_.get_reachability().to_wire(context_.get_time());
  report.confirmed_round = watcher_link.reported_round = watcher_.get_confirmed_round();
  report.is_view_outdated = watcher_.is_view_outdated();
  if (watcher_.get_proposal()) report.tally = watcher_.get_tally().to_wire();
  context_.transport.send_frame(watcher_link.link, make_frame(report));
}

void Responder::broadcast_frame(const Frame& frame) {
  for (const auto& [node, watcher_link] : watcher_links_) {
    context_.transport.send_frame(watcher_link.link, frame);
  }
}

void Responder::close_stale_links() {
  for (auto entry = watcher_links_.begin(); entry != watcher_links_.end();) {
    const auto [node, watcher_link] = *entry++;
    if (context_.view.dead_nodes.contains(node) ||
        context_.get_time() > watcher_link.heartbeat_time + kLeaseDuration) {
      context_.transport.close_link(watcher_link.link);
      remove_watcher(node);
    }
  }
}

void Responder::remove_watcher(NodeIndex node) {
  watcher_links_.erase(node);
  if (node == kRootNode) watcher_.set_probe_targets({});
}

void Responder::handle_closed(LinkId link, CloseReason reason) {
  const auto entry = std::ranges::find(watcher_links_, link,
                                       [](const auto& candidate) { return candidate.second.link; });
  if (entry == watcher_links_.end()) return;
  const NodeIndex node = entry->first;
  remove_watcher(node);
  // A blackout can time out every link of the tree at once, which says nothing about the root.
  if (reason == CloseReason::kUnreachable) return;
  const bool is_root_suspect = node == kRootNode && context_.tree.get_parent(context_.self) == node;
  if (is_root_suspect || watcher_links_.empty()) {
    inquiry_.start(is_root_suspect ? Duration::zero() : inquiry_delay_);
  }
}

}  // namespace banyan::membership

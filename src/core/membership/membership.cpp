#include "core/membership/membership.hpp"

#include <algorithm>
#include <optional>

#include "core/membership/coordinator.hpp"
#include "core/membership/lease.hpp"
#include "core/membership/responder.hpp"
#include "wire/dispatcher.hpp"

namespace banyan {

const char* describe_fencing_reason(FencingReason reason) {
  if (reason == FencingReason::kDeclaredDead) return "it was declared dead";
  return reason == FencingReason::kLeaseExpired ? "its lease expired" : "the root has exited";
}

// Connects the parts and routes link events to them.
class Membership::Implementation : public LinkHandler {
 public:
  Implementation(membership::Context context, uint64_t seed, Duration first_lease,
                 MembershipCallbacks callbacks)
      : context_(std::move(context)), callbacks_(std::move(callbacks)) {
    if (context_.self == kRootNode) {
      create_root_parts();
    } else {
      create_node_parts(seed, first_lease);
    }
    dispatcher_.add_handler<wire::MembershipReportT>(
        [this](LinkId link, const wire::MembershipReportT& report) {
          handle_report(link, report);
        });
    context_.transport.set_handler(this);
    watcher_->update_peers();
  }

  ~Implementation() override { context_.transport.set_handler(nullptr); }

  membership::Coordinator* find_coordinator() const { return coordinator_.get(); }

  void install_view(const View& view) {
    if (responder_ && adopt_view(view)) forward_round(watcher_->get_round());
  }

  // Destroying the parts cancels their timers and closes their links.
  void stop() {
    coordinator_.reset();
    responder_.reset();
    lease_.reset();
    watcher_.reset();
  }

  void on_link_connected(LinkId link) override {
    if (is_stopped()) return;
    if (const auto node = watcher_->find_peer(link)) {
      watcher_->handle_connected(*node, link);
    } else if (responder_) {
      responder_->get_inquiry().handle_connected(link);
    }
  }

  void on_frame(LinkId link, const Frame& frame) override {
    if (is_stopped()) return;
    if (lease_ && lease_->has_expired()) {
      fence_out(FencingReason::kLeaseExpired);
    } else if (!dispatcher_.dispatch_frame(link, frame)) {
      context_.transport.close_link(link);
      on_link_closed(link, CloseReason::kReset, "malformed frame");
    }
  }

  void on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) override {
    if (is_stopped()) return;
    if (const auto node = watcher_->find_peer(link)) {
      watcher_->handle_closed(*node, link, reason);
    } else if (responder_ && responder_->get_inquiry().handle_closed(link, reason)) {
      fence_out(FencingReason::kRootGone);
    } else if (responder_) {
      responder_->handle_closed(link, reason);
    }
  }

 private:
  bool is_stopped() const { return !watcher_; }

  void create_root_parts() {
    watcher_ = std::make_unique<membership::Watcher>(
        context_, [this] { coordinator_->schedule_evaluation(); });
    coordinator_ = std::make_unique<membership::Coordinator>(
        context_, *watcher_, [this](const View& view) { publish_view(view); });
    dispatcher_.add_handler<wire::MembershipInquiry>(
        [this](LinkId link, const wire::MembershipInquiry& inquiry) {
          reject_if_dead(link, inquiry.node());
        });
  }

  void create_node_parts(uint64_t seed, Duration first_lease) {
    watcher_ =
        std::make_unique<membership::Watcher>(context_, [this] { responder_->schedule_report(); });
    responder_ = std::make_unique<membership::Responder>(context_, *watcher_, seed);
    lease_ = std::make_unique<membership::Lease>(
        context_.scheduler, first_lease, [this] { fence_out(FencingReason::kLeaseExpired); });
    dispatcher_.add_handler<wire::MembershipHeartbeatT>(
        [this](LinkId link, const wire::MembershipHeartbeatT& heartbeat) {
          handle_heartbeat(link, heartbeat);
        });
    dispatcher_.add_handler<wire::MembershipDeclaredDead>(
        [this](LinkId, const auto&) { fence_out(FencingReason::kDeclaredDead); });
    dispatcher_.add_handler<wire::MembershipWitnessRequest>([this](LinkId link, const auto&) {
      responder_->get_inquiry().handle_witness_request(link);
    });
    dispatcher_.add_handler<wire::MembershipRootGone>(
        [this](LinkId, const auto&) { fence_out(FencingReason::kRootGone); });
  }

  void handle_report(LinkId link, const wire::MembershipReportT& report) {
    const auto node = watcher_->find_peer(link);
    if (!node) return;
    watcher_->handle_report(*node, report);
    if (coordinator_) coordinator_->record_report(*node);
    if (responder_) responder_->refresh_lagging_reports();
  }

  void handle_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat) {
    if (reject_if_dead(link, heartbeat.watcher)) return;
    const auto& view = heartbeat.view;
    const bool has_new_view =
        view && adopt_view({view->epoch, IndexSet::from_wire(view->dead_nodes),
                            IndexSet::from_wire(view->bypassed_nodes)});
    if (is_stopped()) return;
    const TimePoint deadline =
        std::min(TimePoint(Duration(heartbeat.report_time_us)), context_.get_time()) +
        Duration(heartbeat.lease_us);
    const bool has_new_lease =
        accept_lease(deadline, IndexSet::from_wire(heartbeat.unreached_nodes));
    const bool is_lease_urgent = has_new_lease && deadline - membership::kUrgentLeaseExtension >=
                                                      watcher_->get_lease_deadline();
    if (has_new_view || is_lease_urgent || heartbeat.round > watcher_->get_round()) {
      forward_round(std::max(heartbeat.round, watcher_->get_round()));
    }
    responder_->answer_heartbeat(link, heartbeat);
    if (has_new_lease && callbacks_.on_lease_extended) callbacks_.on_lease_extended(deadline);
    if (has_new_view) notify_view();
  }

  bool accept_lease(TimePoint deadline, const IndexSet& unreached_nodes) {
    if (!lease_->accept_grant(deadline)) return false;
    watcher_->set_unreached_nodes(unreached_nodes);
    // An unreached node may get a lease from a watcher whose report never arrives at the root.
    if (!unreached_nodes.contains(context_.self) && callbacks_.on_verdict_deferred) {
      callbacks_.on_verdict_deferred(deadline - membership::kMinFreshLease);
    }
    return true;
  }

  bool reject_if_dead(LinkId link, NodeIndex node) const {
    if (!context_.view.dead_nodes.contains(node)) return false;
    context_.transport.send_frame(link, make_frame(wire::MembershipDeclaredDeadT{}));
    context_.transport.close_link(link);
    return true;
  }

  void forward_round(uint64_t round) {
    watcher_->start_round(round, lease_->get_granted_deadline());
  }

  // Returns false if `view` is not newer or fences this node out.
  bool adopt_view(const View& view) {
    if (view.epoch <= context_.view.epoch) return false;
    if (view.dead_nodes.contains(context_.self)) {
      fence_out(FencingReason::kDeclaredDead);
      return false;
    }
    context_.set_view(view);
    watcher_->update_peers();
    if (responder_) responder_->close_stale_links();
    return true;
  }

  void publish_view(const View& view) {
    adopt_view(view);
    watcher_->start_round(watcher_->get_round(), watcher_->get_lease_deadline());
    // Deferred, because the callback may call stop(), which destroys the calling Coordinator.
    view_timer_.start({}, [this] { notify_view(); });
  }

  void notify_view() const {
    if (!is_stopped() && callbacks_.on_view) callbacks_.on_view(context_.view);
  }

  void fence_out(FencingReason reason) {
    if (reason == FencingReason::kRootGone) {
      const Frame notice = make_frame(wire::MembershipRootGoneT{});
      watcher_->broadcast_frame(notice);
      responder_->get_inquiry().answer_witness_requests(notice);
    }
    stop();
    if (callbacks_.on_fenced_out) callbacks_.on_fenced_out(reason);
  }

  membership::Context context_;
  MembershipCallbacks callbacks_;
  Dispatcher<LinkId> dispatcher_;
  Timer view_timer_{context_.scheduler};
  std::unique_ptr<membership::Watcher> watcher_;
  std::unique_ptr<membership::Lease> lease_;              // on nodes
  std::unique_ptr<membership::Responder> responder_;      // on nodes
  std::unique_ptr<membership::Coordinator> coordinator_;  // on the root
};

Membership::Membership(Scheduler& scheduler, Transport& transport,
                       std::shared_ptr<const NodeTable> table, NodeIndex self, uint64_t seed,
                       Duration first_lease, MembershipCallbacks callbacks)
    : implementation_(std::make_unique<Implementation>(
          membership::Context{scheduler, transport, std::move(table), self}, seed, first_lease,
          std::move(callbacks))) {}

Membership::~Membership() = default;

void Membership::install_view(const View& view) { implementation_->install_view(view); }

void Membership::end_startup() {
  if (auto* coordinator = implementation_->find_coordinator()) coordinator->end_startup();
}

IndexSet Membership::get_suspects() const {
  const auto* coordinator = implementation_->find_coordinator();
  return coordinator != nullptr ? coordinator->get_suspects() : IndexSet();
}

void Membership::stop() { implementation_->stop(); }

}  // namespace banyan

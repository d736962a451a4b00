#include "core/membership/root_role.hpp"

namespace banyan::membership {

RootRole::RootRole(Context context, MembershipCallbacks callbacks,
                   const std::optional<wire::CandidacyT>& candidacy)
    : context_(std::move(context)), callbacks_(std::move(callbacks)) {
  if (candidacy) {
    View view = decode_view(*candidacy->view);
    view.root = std::make_shared<NodeEntry>(context_.table->get_entry(kRootNode));
    context_.set_view(view);
  }
  watcher_ = std::make_unique<Watcher>(context_, [this] { coordinator_->schedule_evaluation(); });
  coordinator_ = std::make_unique<Coordinator>(
      context_, *watcher_, [this](const View& view) { publish_view(view); },
      [this] { fence_out(FencingReason::kLeaseExpired); }, candidacy);
  add_frame_handlers();
  context_.transport.set_handler(this);
  watcher_->update_peers();
}

void RootRole::add_frame_handlers() {
  dispatcher_.add_handler<wire::MembershipReportT>(
      [this](LinkId link, const wire::MembershipReportT& report) {
        if (const auto node = find_peer(link)) {
          watcher_->handle_report(*node, report);
          coordinator_->record_report(*node);
        }
      });
  dispatcher_.add_handler<wire::MembershipInquiry>([this](LinkId link, const auto& inquiry) {
    if (!context_.view.dead_nodes.contains(inquiry.node())) return;
    context_.reject_link(link, make_frame(wire::MembershipDeclaredDeadT{}));
  });
  if (!context_.table->is_resident()) return;
  dispatcher_.add_handler<wire::MembershipHandoverT>(
      [this](LinkId, const auto& handover) { coordinator_->accept_handover(handover); });
  dispatcher_.add_handler<wire::MembershipSuperseded>(
      [this](LinkId, const auto&) { fence_out(FencingReason::kSuperseded); });
}

void RootRole::stop() {
  view_timer_.cancel();
  coordinator_.reset();
  watcher_.reset();
}

std::optional<NodeIndex> RootRole::find_peer(LinkId link) const {
  return watcher_ ? watcher_->find_peer(link) : std::nullopt;
}

void RootRole::on_link_connected(LinkId link) {
  if (const auto node = find_peer(link)) watcher_->handle_connected(*node, link);
}

void RootRole::on_frame(LinkId link, const Frame& frame) {
  if (!watcher_ || dispatcher_.dispatch_frame(link, frame)) return;
  context_.transport.close_link(link);
  on_link_closed(link, CloseReason::kReset, "malformed frame");
}

void RootRole::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  if (const auto node = find_peer(link)) watcher_->handle_closed(*node, link, reason);
}

void RootRole::publish_view(const View& view) {
  context_.set_view(view);
  watcher_->update_peers();
  watcher_->repeat_round();
  // Deferred, because the callback may call stop(), which destroys the calling Coordinator.
  view_timer_.start({}, [this] {
    if (callbacks_.on_view) callbacks_.on_view(context_.view);
  });
}

void RootRole::fence_out(FencingReason reason) {
  stop();
  if (callbacks_.on_fenced_out) callbacks_.on_fenced_out(reason);
}

}  // namespace banyan::membership

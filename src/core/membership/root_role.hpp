// The root's part of the membership protocol: routes link events to the Watcher and Coordinator.
#pragma once

#include "core/membership/coordinator.hpp"
#include "core/membership/membership.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::membership {

class RootRole final : public LinkHandler {
 public:
  RootRole(Context context, MembershipCallbacks callbacks,
           const std::optional<wire::CandidacyT>& candidacy);

  // Returns nullptr after stop.
  Coordinator* find_coordinator() const { return coordinator_.get(); }
  // Cancels all timers and closes all links.
  void stop();

 private:
  void on_link_connected(LinkId link) override;
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void add_frame_handlers();
  std::optional<NodeIndex> find_peer(LinkId link) const;
  void publish_view(const View& view);
  void fence_out(FencingReason reason);

  Context context_;
  MembershipCallbacks callbacks_;
  Dispatcher<LinkId> dispatcher_;
  Timer view_timer_{context_.scheduler};
  std::unique_ptr<Watcher> watcher_;
  std::unique_ptr<Coordinator> coordinator_;
};

}  // namespace banyan::membership

#include "core/membership/membership.hpp"

#include "core/membership/node_role.hpp"
#include "core/membership/root_role.hpp"

namespace banyan {

const char* describe_fencing_reason(FencingReason reason) {
  if (reason == FencingReason::kDeclaredDead) return "it was declared dead";
  if (reason == FencingReason::kSuperseded) return "another root has replaced it";
  return reason == FencingReason::kLeaseExpired ? "its lease expired" : "the root has exited";
}

Membership::Membership(Scheduler& scheduler, Transport& transport,
                       std::shared_ptr<const NodeTable> table, NodeIndex self, uint64_t seed,
                       Duration first_lease, MembershipCallbacks callbacks,
                       const std::optional<wire::CandidacyT>& candidacy)
    : transport_(transport) {
  membership::Context context{scheduler, transport, std::move(table), self};
  if (self == kRootNode) {
    root_ =
        std::make_unique<membership::RootRole>(std::move(context), std::move(callbacks), candidacy);
  } else {
    node_ = std::make_unique<membership::NodeRole>(std::move(context), seed, first_lease,
                                                   std::move(callbacks));
  }
}

Membership::~Membership() { transport_.set_handler(nullptr); }

void Membership::install_view(const View& view) {
  if (node_) node_->install_view(view);
}

void Membership::end_startup() {
  if (node_) node_->end_startup();
  if (auto* coordinator = root_ ? root_->find_coordinator() : nullptr) coordinator->end_startup();
}

void Membership::set_takeover_policy(TakeoverPolicy policy) {
  if (auto* coordinator = root_->find_coordinator()) coordinator->set_takeover_policy(policy);
}

IndexSet Membership::get_suspects() const {
  const auto* coordinator = root_ ? root_->find_coordinator() : nullptr;
  return coordinator != nullptr ? coordinator->get_suspects() : IndexSet();
}

IndexSet Membership::get_silent_nodes() const {
  const auto* coordinator = root_ ? root_->find_coordinator() : nullptr;
  return coordinator != nullptr ? coordinator->get_silent_nodes() : IndexSet();
}

void Membership::stop() { root_ ? root_->stop() : node_->stop(); }

}  // namespace banyan

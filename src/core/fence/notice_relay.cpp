#include "core/fence/notice_relay.hpp"

namespace banyan {
namespace {

// Origins stop sending once the root has answered, so duplicates span about one round trip.
constexpr Duration kDeduplicationPeriod = std::chrono::seconds(1);

}  // namespace

NoticeRelay::NoticeRelay(Mesh& mesh) : mesh_(mesh), expiry_timer_(mesh.get_scheduler()) {
  mesh.get_dispatcher().add_handler<wire::FenceNoticeT>(
      [this](const Sender&, const wire::FenceNoticeT& notice) { forward_notice(notice); });
  mesh.add_view_observer([this](const IndexSet&) { forwarded_notices_.clear(); });
}

void NoticeRelay::send_notice(const FenceId& id, const IndexSet& participants,
                              const FenceFaults& faults) {
  wire::FenceNoticeT notice;
  notice.id = encode_fence_id(id);
  notice.participants = participants.to_wire();
  if (!faults.empty()) notice.faults = std::make_unique<wire::FenceConfirmVoteT>(faults.to_wire());
  forward_notice(notice);
}

void NoticeRelay::forward_notice(const wire::FenceNoticeT& notice) {
  if (!forwarded_notices_.emplace(decode_fence_id(notice.id), notice.faults != nullptr).second) {
    return;
  }
  expiry_timer_.start_unless_pending(kDeduplicationPeriod, [this] { forwarded_notices_.clear(); });
  mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl, make_frame(notice));
}

}  // namespace banyan

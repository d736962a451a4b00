// Passes fence notices up the control tree. A node forwards one notice per fence, and one more if
// it has faults, so the root receives O(radix) of them. A notice may be lost in a view change; its
// origin then sends it again.
#pragma once

#include <set>

#include "core/fence/fence_votes.hpp"

namespace banyan {

class NoticeRelay {
 public:
  explicit NoticeRelay(Mesh& mesh);

  void send_notice(const FenceId& id, const IndexSet& participants, const FenceFaults& faults);

 private:
  void forward_notice(const wire::FenceNoticeT& notice);

  Mesh& mesh_;
  std::set<std::pair<FenceId, bool>> forwarded_notices_;  // the flag: has faults
  Timer expiry_timer_;
};

}  // namespace banyan

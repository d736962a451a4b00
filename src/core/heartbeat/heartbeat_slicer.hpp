// Sends each subtree only its own part of a heartbeat's answers. Scattered failures and late
// answers make that table large exactly when the processes that forward it have most to do.
//
// A small table is forwarded unchanged. So is that of a resident tree, because a successor
// continues from any node's copy.
//
// The payload, an AnnouncementBatch, goes only to the subtrees that have one of its nodes.
#pragma once

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::membership {

class HeartbeatSlicer {
 public:
  HeartbeatSlicer() = default;
  HeartbeatSlicer(const Context& context, Frame heartbeat_frame);

  // For the subtrees of `receivers`, which are live nodes.
  Frame get_frame(std::span<const NodeIndex> receivers);
  Frame get_frame(NodeIndex receiver) { return get_frame(std::span(&receiver, 1)); }

 private:
  struct Content {
    SequenceTable answers;
    Heartbeat heartbeat;  // with the last slice of `answers`
  };

  Frame frame_;
  std::optional<Tree> tree_;        // empty if frame_ is forwarded unchanged
  std::optional<Content> content_;  // empty if its header is
  IndexSet batch_nodes_;
};

}  // namespace banyan::membership

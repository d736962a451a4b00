// Keeps each contribution of a successful stream both in the backup and on a live node. Whichever
// of the two is lost is restored from the other, without waiting for a get.
//
//   the backup dies      the launcher replaces it, and all holders offer their copies, so that a
//                        silent or dead one delays no upload
//   all holders die      a substitute pulls the backup's copy
//   the backup is silent the nodes collect the table, if their stores have space for it. The same
//   or lacks the memory  backup is used again once it answers
//   the backup is frozen if they have no space, the launcher replaces it, unless it may have the
//                        only copy of a value
//
// Each node derives the substitutes from the view. One node monitors the backup.
#pragma once

#include "core/backup/backup_client.hpp"
#include "core/control/control_tree.hpp"
#include "core/stream/stream_layout.hpp"
#include "core/stream/stream_plan.hpp"
#include "core/transfer/block_exchange.hpp"

namespace banyan {

class StreamRepairer {
 public:
  // `plan` and `layout` must outlive the repairer. can_store_contribution tells whether the store
  // can spare the space for one more.
  StreamRepairer(ControlTree& tree, BlockExchange& exchange, BackupClient& backup,
                 const StreamPlan& plan, const StreamLayout& layout,
                 std::function<bool()> can_store_contribution);

  // The owners whose holders are all dead. It follows a view after a short delay.
  const IndexSet& get_unheld_owners() const { return unheld_owners_; }
  // The node that holds the contribution of an owner whose holders are all dead. It changes only
  // when it dies.
  NodeIndex select_substitute(NodeIndex owner) const;

  // The other handlers run only after this one.
  void handle_success();
  void handle_deaths();
  void handle_contribution(NodeIndex owner);
  void handle_backup_miss(const IndexSet& owners);
  void handle_backup_state();

 private:
  void update_substitutes();
  void upload_contribution(NodeIndex owner);
  void upload_copies();
  void start_monitoring();
  void report_late_backup();
  void request_collection();
  void pull_next_contribution();

  ControlTree& tree_;
  BlockExchange& exchange_;
  BackupClient& backup_;
  const StreamPlan& plan_;
  const StreamLayout& layout_;
  std::function<bool()> can_store_contribution_;
  IndexSet unheld_owners_;
  IndexSet awaited_owners_;  // whose substitute is this node, which lacks their contributions
  IndexSet unrequested_owners_;
  std::optional<NodeIndex> requested_owner_;
  bool has_uploaded_copies_ = false;
  bool is_monitoring_ = false;
  Timer substitute_timer_;
  Timer pull_timer_;
  Timer report_timer_;
  Timer late_timer_;
};

}  // namespace banyan

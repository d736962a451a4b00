#include "core/stream/stream_repairer.hpp"

#include <random>

namespace banyan {
namespace {

// A mass failure takes several views, which share one pass over the dead gateways.
constexpr Duration kSubstituteUpdateDelay = std::chrono::milliseconds(250);
// The gets that have waited for the deaths get the backup's link first.
constexpr Duration kPullDelay = std::chrono::seconds(1);
constexpr Duration kLateReportInterval = std::chrono::seconds(1);
constexpr uint32_t kSubstituteProbeCount = 16;

}  // namespace

StreamRepairer::StreamRepairer(ControlTree& tree, BlockExchange& exchange, BackupClient& backup,
                               const StreamPlan& plan, const StreamLayout& layout,
                               std::function<bool()> can_store_contribution)
    : tree_(tree),
      exchange_(exchange),
      backup_(backup),
      plan_(plan),
      layout_(layout),
      can_store_contribution_(std::move(can_store_contribution)),
      substitute_timer_(tree.mesh.get_scheduler()),
      pull_timer_(tree.mesh.get_scheduler()),
      report_timer_(tree.mesh.get_scheduler()),
      late_timer_(tree.mesh.get_scheduler()) {}

NodeIndex StreamRepairer::select_substitute(NodeIndex owner) const {
  const IndexSet& dead_nodes = tree_.mesh.get_view().dead_nodes;
  const NodeIndex first_node = plan_.nodes.get_ranges().front().first;
  const uint32_t node_span = plan_.nodes.get_ranges().back().end - first_node;
  std::minstd_rand random(owner + 1);
  NodeIndex node = first_node;
  for (uint32_t probe = 0; probe < kSubstituteProbeCount; ++probe) {
    node = plan_.nodes.find_next(first_node + random() % node_span).value_or(first_node);
    if (!dead_nodes.contains(node)) return node;
  }
  const IndexSet live_nodes = plan_.nodes - dead_nodes;
  return live_nodes.find_next(node).value_or(
      live_nodes.find_next(0).value_or(tree_.mesh.get_self()));
}

// The fence's round has started the uploads of the gateways' own groups.
void StreamRepairer::handle_success() {
  if (plan_.has_backup && layout_.gateways.find_next(0) == tree_.mesh.get_self()) {
    start_monitoring();
  }
  handle_backup_state();
}

void StreamRepairer::start_monitoring() {
  is_monitoring_ = true;
  backup_.start_monitoring(plan_.id.job_id);
  report_late_backup();
}

void StreamRepairer::handle_deaths() {
  substitute_timer_.start_unless_pending(kSubstituteUpdateDelay, [this] { update_substitutes(); });
}

void StreamRepairer::update_substitutes() {
  const IndexSet& dead_nodes = tree_.mesh.get_view().dead_nodes;
  const NodeIndex self = tree_.mesh.get_self();
  const IndexSet dead_gateways = layout_.gateways & dead_nodes;
  // Only gateways are holders.
  if (layout_.group.empty() && dead_gateways.size() < kHolderCount) return;
  std::vector<IndexRange> unheld_groups;
  for (const NodeIndex gateway : dead_gateways.to_vector()) {
    if (std::ranges::all_of(layout_.ring.select_holders(gateway),
                            [&](NodeIndex holder) { return dead_nodes.contains(holder); })) {
      unheld_groups.push_back(layout_.routes.find_group_range(gateway));
    }
  }
  unheld_owners_ = IndexSet::from_ranges(std::move(unheld_groups)) & plan_.owners;
  if (!plan_.has_backup) return;

  for (const NodeIndex owner : unheld_owners_.to_vector()) {
    if (select_substitute(owner) == self) upload_contribution(owner);
  }
  backup_.flush_offers(plan_.id.job_id);
  unrequested_owners_ = awaited_owners_;
  pull_timer_.start_unless_pending(kPullDelay, [this] { pull_next_contribution(); });

  const IndexSet live_gateways = layout_.gateways - dead_gateways;
  if ((live_gateways.empty() ? plan_.nodes - dead_nodes : live_gateways).find_next(0) == self) {
    start_monitoring();
  }
}

void StreamRepairer::upload_contribution(NodeIndex owner) {
  if (const std::vector<StoredSlice>* slices = exchange_.find_contribution(plan_.id, owner)) {
    backup_.start_upload(plan_.id, owner, *slices);
  } else {
    awaited_owners_.insert(owner);
  }
}

void StreamRepairer::pull_next_contribution() {
  if (requested_owner_ || unrequested_owners_.empty() || !can_store_contribution_()) return;
  requested_owner_ = unrequested_owners_.get_ranges().front().first;
  backup_.request_contribution(plan_.id, unrequested_owners_.get_ranges().front().first);
}

void StreamRepairer::handle_contribution(NodeIndex owner) {
  if (!awaited_owners_.contains(owner)) return;
  awaited_owners_.erase(owner);
  unrequested_owners_.erase(owner);
  upload_contribution(owner);
  backup_.flush_offers(plan_.id.job_id);
  if (requested_owner_ != owner) return;
  requested_owner_.reset();
  pull_next_contribution();
}

void StreamRepairer::handle_backup_miss(const IndexSet& owners) {
  if (!requested_owner_ || !owners.contains(*requested_owner_)) return;
  unrequested_owners_.erase(*requested_owner_);
  requested_owner_.reset();
  pull_next_contribution();
}

// Only a node with an upload notices the backup's death, so a holder without one starts at once.
void StreamRepairer::upload_copies() {
  if (has_uploaded_copies_ ||
      !(backup_.has_lost_link(plan_.id) || (layout_.group & plan_.owners).empty())) {
    return;
  }
  has_uploaded_copies_ = true;
  for (const auto& [owner, source] : layout_.copies) {
    if (const std::vector<StoredSlice>* slices = exchange_.find_contribution(plan_.id, owner)) {
      backup_.start_upload(plan_.id, owner, *slices);
    }
  }
}

void StreamRepairer::handle_backup_state() {
  if (!plan_.has_backup) return;
  upload_copies();
  request_collection();
  report_late_backup();
}

void StreamRepairer::report_late_backup() {
  if (!is_monitoring_ || late_timer_.is_pending() ||
      backup_.get_state(plan_.id.job_id) == BackupState::kInUse) {
    return;
  }
  const bool has_only_copy = !unheld_owners_.empty();
  if (has_only_copy || !plan_.can_store_table) {
    tree_.reporter.send_report(
        make_frame(wire::BackupLateT{.job_id = plan_.id.job_id, .has_only_copy = has_only_copy}));
  }
  late_timer_.start(kLateReportInterval, [this] { report_late_backup(); });
}

// The report is repeated, because a failover can lose the root's answer.
void StreamRepairer::request_collection() {
  const bool lacks_backup = backup_.get_state(plan_.id.job_id) == BackupState::kSilent ||
                            backup_.has_refused_upload(plan_.id);
  if (!lacks_backup || !plan_.can_store_table || report_timer_.is_pending()) {
    return;
  }
  tree_.reporter.send_report(
      make_frame(wire::DemandSampleT{.id = encode_fence_id(plan_.id),
                                     .nodes = plan_.nodes.to_wire(),
                                     .level = wire::DemandLevel::WithoutBackup}));
  report_timer_.start(BackupLink::kSilenceTimeout, [this] {
    if (exchange_.get_missing_count(plan_.id) > unheld_owners_.size()) request_collection();
  });
}

}  // namespace banyan

#include "core/heartbeat/prober.hpp"

#include <algorithm>

#include "core/heartbeat/path_search.hpp"
#include "core/topology/ring_stride.hpp"

namespace banyan::membership {
namespace {

// The root probes up to this many uncovered nodes itself. Of more, it keeps up to half as many that
// answer it, and as many topmost ones.
constexpr uint32_t kMaxTargetCount = 128;
// The scan's budget grows from the first to the second while it finds too few delegates. The second
// finds a single survivor of the largest tree before its timeout.
constexpr uint32_t kMinScanBudget = 64;
constexpr uint32_t kMaxScanBudget = 1216;
constexpr uint32_t kScanBudgetFactor = 4;
constexpr Round kSearchDelay = to_rounds(kSuspicionTimeout);
// For one crash check, and for the indirect probes.
constexpr uint32_t kMaxHelperCount = 16;

IndexSet take_first_nodes(const IndexSet& nodes, uint32_t max_count) {
  IndexSet first_nodes;
  for (const IndexRange range : nodes.get_ranges()) {
    const uint32_t count = std::min(range.size(), max_count);
    first_nodes.insert({range.first, range.first + count});
    max_count -= count;
  }
  return first_nodes;
}

// Successive calls with one `cursor` visit all nodes, and are evenly spread at any time.
IndexSet take_spread_nodes(const IndexSet& nodes, uint32_t max_count, uint32_t node_count,
                           NodeIndex& cursor) {
  if (nodes.size() <= max_count) return nodes;
  const uint32_t stride = get_ring_stride(node_count);
  std::vector<IndexRange> chosen_nodes;
  while (chosen_nodes.size() < max_count) {
    cursor = (cursor + stride) % node_count;
    if (nodes.contains(cursor)) chosen_nodes.push_back({cursor, cursor + 1});
  }
  return IndexSet::from_ranges(std::move(chosen_nodes));
}

}  // namespace

Prober::Prober(const Context& context, PeerLinks& links)
    : context_(context),
      links_(links),
      tree_(context.get_heartbeat_tree(context.view.dead_nodes)),
      children_(tree_.get_children(kRootNode)),
      sectors_(context.get_node_count(), context.view.dead_nodes) {
  if (context.view.get_term() == 0) {
    covered_rounds_.raise_nodes(context.get_live_nodes(), round_);
  } else {
    // A candidate of a small tree probes every node at once. In a large one, most candidates win
    // or withdraw before a search, whose dials would starve an overloaded host.
    delay_search();
  }
}

void Prober::update_tree() {
  const IndexSet& dead_nodes = context_.view.dead_nodes;
  tree_ = context_.get_heartbeat_tree(dead_nodes);
  children_ = tree_.get_children(kRootNode);
  targets_ = targets_ - dead_nodes;
  for (const NodeIndex child : children_) targets_.insert(child);
  indirect_targets_ = indirect_targets_ - dead_nodes;
  const IndexSet live_nodes = context_.get_live_nodes();
  for (SequenceTable* table :
       {&covering_answers_, &covered_rounds_, &own_rounds_, &direct_rounds_}) {
    *table = table->select_nodes(live_nodes);
  }
  sectors_.remove_nodes(dead_nodes);
  sectors_.set_node_count(context_.get_node_count(), dead_nodes);
  std::erase_if(relaying_helpers_, [&](const auto& entry) {
    return dead_nodes.contains(entry.first) || dead_nodes.contains(entry.second);
  });
  add_refusing_nodes(crash_checker_.remove_dead_nodes());
}

IndexSet Prober::find_recent_nodes(const SequenceTable& rounds, Round round_count) const {
  return rounds.find_nodes_since(round_ - round_count) - context_.view.dead_nodes;
}

IndexSet Prober::find_reached_nodes(Round round_count) const {
  return find_recent_nodes(covered_rounds_, round_count) |
         find_recent_nodes(own_rounds_, round_count);
}

void Prober::start_round(const Frame& heartbeat, const RoundOptions& options) {
  ++round_;
  path_report_counts_.clear();
  starved_nodes_ = options.is_overloaded ? options.stale_nodes : IndexSet();
  crash_checker_.start_round();
  update_scan_budget();
  const IndexSet covered_nodes = find_recent_nodes(covered_rounds_) - options.stale_nodes;
  const IndexSet refusing_nodes = crash_checker_.get_suspects();
  IndexSet targets = divide_targets(covered_nodes, options) |
                     take_spread_nodes(refusing_nodes, kMaxTargetCount / 2,
                                       context_.get_node_count(), refusal_cursor_);
  for (const NodeIndex child : children_) targets.insert(child);
  // A delegate has no path to these either.
  for (const auto& [node, helper] : find_relays()) targets.insert(node);
  targets |= select_unreachable_targets();
  previous_unreachable_nodes_ = std::exchange(unreachable_nodes_, {});
  if (const Term term = context_.view.get_term(); term != 0) {
    targets |= IndexSet::from_indexes({get_host_node(term)}) - covered_nodes;
  }
  indirect_targets_ = (targets & targets_) - find_recent_nodes(direct_rounds_) - covered_nodes;
  indirect_targets_ |= refusing_nodes;
  IndexSet overdue_targets = select_overdue_targets(options.due_nodes, options.stale_nodes);
  if (overdue_targets.empty()) {
    overdue_targets = select_overdue_targets(options.overdue_nodes, options.stale_nodes);
  }
  targets_ = (targets | overdue_targets) - context_.view.dead_nodes;
  std::erase_if(relaying_helpers_,
                [&](const auto& entry) { return !indirect_targets_.contains(entry.first); });
  heartbeat_ = HeartbeatSlicer(context_, heartbeat);
  send_probes({});
  continue_search();
  links_.close_idle_links(children_);
}

Prober::UncoveredNodes Prober::find_uncovered_nodes(const RoundOptions& options) const {
  const IndexSet reached_nodes = find_reached_nodes();
  const auto is_top = [&](NodeIndex node) {
    const NodeIndex parent = tree_.get_parent(node);
    return parent == kRootNode || reached_nodes.contains(parent) ||
           crash_checker_.is_suspect(parent);
  };
  IndexSet top_nodes;
  IndexSet deep_nodes;
  for (const NodeIndex node : (context_.get_live_nodes() - reached_nodes).to_vector()) {
    (is_top(node) || is_top(tree_.get_parent(node)) ? top_nodes : deep_nodes).insert(node);
  }
  deep_nodes = deep_nodes - options.starting_nodes;
  if (!options.is_urgent) deep_nodes = deep_nodes - find_reached_nodes(2);
  deep_nodes |= options.stale_nodes - top_nodes - context_.view.dead_nodes;
  return {std::move(top_nodes), std::move(deep_nodes)};
}

IndexSet Prober::divide_targets(const IndexSet& covered_nodes, const RoundOptions& options) {
  const auto [top_nodes, deep_nodes] = find_uncovered_nodes(options);
  const IndexSet own_nodes = find_recent_nodes(own_rounds_);
  const IndexSet direct_nodes = find_recent_nodes(direct_rounds_);
  answering_targets_ = (answering_targets_ | own_nodes) - covered_nodes - context_.view.dead_nodes;
  IndexSet answering_nodes = answering_targets_;
  if (options.keeps_targets) answering_nodes |= direct_nodes | (own_nodes & sectors_.get_targets());
  IndexSet children;
  for (const NodeIndex child : children_) children.insert(child);
  answering_nodes = answering_nodes - children;
  linked_targets_ = linked_targets_ & answering_nodes;
  linked_targets_ |= take_first_nodes((answering_nodes & direct_nodes) - linked_targets_,
                                      kMaxTargetCount / 2 - linked_targets_.size());

  IndexSet nodes = (answering_nodes | top_nodes | deep_nodes) - children;
  if (nodes.size() <= kMaxTargetCount) {
    // A node keeps its delegate until the root has a link of its own.
    sectors_.start_round((sectors_.get_targets() & answering_nodes) - direct_nodes,
                         find_possible_delegates());
    return nodes;
  }
  if (round_ < search_round_) {
    nodes = nodes & (options.stale_nodes | answering_nodes | sectors_.get_targets());
    sectors_.start_round(nodes - linked_targets_, find_possible_delegates());
    return linked_targets_;
  }
  const IndexSet top_targets = top_nodes - children;
  sectors_.start_round(nodes - linked_targets_, find_possible_delegates());
  return top_targets.size() <= kMaxTargetCount / 2 ? linked_targets_ | top_targets
                                                   : linked_targets_;
}

// A delegate's pauses add to its targets' own, on both ways. Dials would keep a starved machine
// silent, so its nodes stay with their delegates.
IndexSet Prober::select_overdue_targets(const IndexSet& overdue_nodes,
                                        const IndexSet& stale_nodes) const {
  if (overdue_nodes.empty()) return {};
  const NodeTable& table = *context_.table;
  std::map<uint32_t, uint32_t> stale_node_counts;  // by machine index
  for (const NodeIndex node : stale_nodes.to_vector()) {
    ++stale_node_counts[table.get_machine_index(node)];
  }
  stale_node_counts.erase(table.get_machine_index(kRootNode));
  IndexSet nodes;
  for (const NodeIndex node : overdue_nodes.to_vector()) {
    if (stale_node_counts[table.get_machine_index(node)] <= PathSearch::kMaxTargetCount) {
      nodes.insert(node);
    }
  }
  return nodes.size() > kMaxTargetCount ? IndexSet() : nodes;
}

// The kernels of paused and frozen daemons answer, so any number of those hides no bad path.
IndexSet Prober::select_unreachable_targets() const {
  if (!is_searching()) return {};
  const IndexSet nodes =
      ((unreachable_nodes_ | previous_unreachable_nodes_) & sectors_.get_targets()) -
      find_reached_nodes();
  return nodes.size() > kMaxTargetCount ? IndexSet() : nodes;
}

IndexSet Prober::find_possible_delegates() const {
  return find_reached_nodes() - starved_nodes_ - crash_checker_.get_suspects() -
         (indirect_targets_ - find_recent_nodes(direct_rounds_));
}

// Every target has a delegate that reports, or is scanned.
IndexSet Prober::find_scan_targets() const {
  return sectors_.get_unassigned_targets(sectors_.get_silent_delegates());
}

void Prober::update_scan_budget() {
  const size_t delegate_count = sectors_.get_delegate_count();
  const size_t previous_count = std::exchange(scan_.delegate_count, delegate_count);
  if (sectors_.get_targets().empty() || find_scan_targets().empty()) {
    scan_.budget = kMinScanBudget;
  } else if (delegate_count <= 2 * previous_count) {
    const uint32_t max_budget =
        std::clamp(context_.get_node_count() / 8, kMinScanBudget, kMaxScanBudget);
    scan_.budget = std::min(scan_.budget * kScanBudgetFactor, max_budget);
  }
  scan_.probed_nodes = {};
}

// Each step gives sectors to the nodes that the previous one has found.
void Prober::continue_search() {
  if (sectors_.get_targets().empty()) return;
  const auto delegates = sectors_.assign_sectors(find_possible_delegates());
  if (!delegates.empty()) {
    for (const auto& [delegate, nodes] : sectors_.get_targets_by_delegate()) {
      if (std::ranges::count(delegates, delegate) != 0) send_indirect_probe(delegate, nodes);
    }
  }
  const IndexSet unassigned_nodes = find_scan_targets();
  if (unassigned_nodes.empty()) return;
  constexpr auto kStepsPerRound = static_cast<uint32_t>(kHeartbeatInterval / kBatchDelay);
  const uint32_t count = std::min(std::max(kMinScanBudget, scan_.budget / kStepsPerRound),
                                  scan_.budget - scan_.probed_nodes.size());
  const IndexSet nodes = take_spread_nodes(
      unassigned_nodes - targets_ - scan_.probed_nodes - find_recent_nodes(covered_rounds_, 0),
      count, context_.get_node_count(), scan_.cursor);
  scan_.probed_nodes |= nodes;
  for (const NodeIndex node : nodes.to_vector()) {
    links_.send_frame(node, heartbeat_.get_frame(node));
  }
  search_timer_.start(kBatchDelay, [this] { continue_search(); });
}

void Prober::send_heartbeat(const Frame& heartbeat, bool is_election_step) {
  // In a search, each view and each survivor that is found would cost the work of a round.
  if (!is_election_step &&
      (!sectors_.get_targets().empty() || targets_.size() > children_.size() + kMaxTargetCount)) {
    send_to_children(heartbeat);
    return;
  }
  heartbeat_ = HeartbeatSlicer(context_, heartbeat);
  // A port that refuses all probes is dialed only once per round.
  send_probes(crash_checker_.get_suspects() - find_recent_nodes(own_rounds_));
}

void Prober::send_to_children(const Frame& heartbeat) {
  heartbeat_ = HeartbeatSlicer(context_, heartbeat);
  for (const NodeIndex child : children_) links_.send_frame(child, heartbeat_.get_frame(child));
}

void Prober::send_probes(const IndexSet& skipped_nodes) {
  for (const NodeIndex node : (targets_ - skipped_nodes).to_vector()) {
    links_.send_frame(node, heartbeat_.get_frame(node));
  }
  probe_indirectly(indirect_targets_ - skipped_nodes);
  for (const auto& [delegate, nodes] : sectors_.get_targets_by_delegate()) {
    send_indirect_probe(delegate, nodes);
  }
}

// Those on another machine, preferably with a link. With `includes_local_nodes` also the nodes
// on the root's machine that have one.
std::vector<NodeIndex> Prober::find_helpers(bool includes_local_nodes) const {
  const NodeTable& table = *context_.table;
  const IndexSet unusable_nodes = indirect_targets_ | crash_checker_.get_suspects();
  const IndexSet linked_nodes = find_recent_nodes(direct_rounds_) - unusable_nodes;
  const IndexSet reached_nodes = find_reached_nodes() - unusable_nodes;
  const auto is_on_root_machine = [&](NodeIndex node) {
    return table.get_machine_index(node) == table.get_machine_index(kRootNode);
  };
  std::vector<NodeIndex> nodes;
  for (const IndexSet* choices : {&linked_nodes, &reached_nodes}) {
    if (nodes.empty()) std::erase_if(nodes = choices->to_vector(), is_on_root_machine);
  }
  if (nodes.empty()) {
    nodes = reached_nodes.to_vector();
  } else if (includes_local_nodes) {
    std::ranges::copy_if(linked_nodes.to_vector(), std::back_inserter(nodes), is_on_root_machine);
  }
  nodes.resize(std::min<size_t>(nodes.size(), kMaxHelperCount));
  return nodes;
}

void Prober::send_indirect_probe(NodeIndex helper, const IndexSet& nodes, bool is_crash_check) {
  wire::MembershipIndirectProbeT probe;
  probe.targets = encode_node_set(nodes);
  probe.is_crash_check = is_crash_check;
  links_.send_frame(helper,
                    make_frame(probe, encode_frame(heartbeat_.get_frame(nodes.to_vector()))));
}

// A helper that has relayed a node's answer remains one for that node. While the node is silent,
// each other helper keeps its turn for a few rounds, so that a slow handshake can complete.
void Prober::probe_indirectly(const IndexSet& nodes) {
  if (nodes.empty()) return;
  const auto turn = static_cast<size_t>(round_ / to_rounds(kRootTimeout));
  std::map<NodeIndex, IndexSet> helper_targets;
  IndexSet relayed_nodes;
  for (const auto& [node, helper] : relaying_helpers_) {
    if (!nodes.contains(node) || crash_checker_.is_suspect(helper)) continue;
    helper_targets[helper].insert(node);
    relayed_nodes.insert(node);
  }
  const IndexSet refusing_nodes = nodes & crash_checker_.get_suspects();
  // Only its witnesses can tell that a node behind a firewall has crashed.
  for (const NodeIndex node : refusing_nodes.to_vector()) {
    for (const NodeIndex witness : crash_checker_.get_witnesses(node)) {
      if (witness != kRootNode) helper_targets[witness].insert(node);
    }
  }
  const auto send_probe = [&](const IndexSet& targets, bool includes_local_nodes) {
    if (targets.empty()) return;
    const auto helpers = find_helpers(includes_local_nodes);
    if (!helpers.empty()) helper_targets[helpers[turn % helpers.size()]] |= targets;
  };
  // Only another machine can confirm a refusal, but any node may have the one working path.
  send_probe(refusing_nodes, /*includes_local_nodes=*/false);
  IndexSet silent_nodes = nodes - (relayed_nodes & find_recent_nodes(own_rounds_));
  if (silent_nodes.size() > PathSearch::kMaxTargetCount) {
    // Many nodes whose kernels answer the root are paused or overloaded, and have no bad path.
    for (const NodeIndex node : silent_nodes.to_vector()) {
      if (links_.has_path(node)) silent_nodes.erase(node);
    }
  }
  send_probe(silent_nodes, /*includes_local_nodes=*/true);
  for (const auto& [helper, targets] : helper_targets) send_indirect_probe(helper, targets);
}

IndexSet Prober::find_unreached_nodes() const {
  IndexSet nodes;
  if (indirect_targets_.empty()) return nodes;
  const IndexSet reached_nodes = find_reached_nodes(to_rounds(kRootTimeout) - 1);
  // Such a machine is lost or starved, and the dials of all nodes would keep it starved.
  const IndexSet ignored_nodes = reached_nodes | context_.view.dead_nodes;
  const auto is_on_silent_machine = [&](NodeIndex node) {
    return context_.table->count_machine_nodes(node, ignored_nodes) > PathSearch::kMaxTargetCount;
  };
  for (const NodeIndex node : (indirect_targets_ - reached_nodes).to_vector()) {
    if (nodes.size() == PathSearch::kMaxTargetCount) break;
    if (!links_.has_path(node) && !path_report_counts_.contains(node) &&
        !is_on_silent_machine(node)) {
      nodes.insert(node);
    }
  }
  return nodes;
}

RelayMap Prober::find_relays() const {
  RelayMap relays;
  for (const auto& [node, helper] : relaying_helpers_) {
    if (relays.size() < kMaxHelperCount && !links_.has_path(node)) relays.emplace(node, helper);
  }
  return relays;
}

bool Prober::record_path(NodeIndex node, NodeIndex relay) {
  if (!indirect_targets_.contains(node) || !context_.is_live(relay) ||
      indirect_targets_.contains(relay)) {
    return false;
  }
  const uint32_t report_count = ++path_report_counts_[node];
  if (report_count <= kMaxHelperCount) send_indirect_probe(relay, IndexSet::from_indexes({node}));
  return report_count == 1;
}

void Prober::record_answer(NodeIndex node, const SequenceTable& answers) {
  const auto sender = IndexSet::from_indexes({node});
  covered_rounds_.raise_nodes(covering_answers_.merge_table(answers.omit_node(node)), round_);
  own_rounds_.raise_nodes(sender, round_);
  direct_rounds_.raise_nodes(sender, round_);
  crash_checker_.record_witness(node, kRootNode);
  if (scan_.probed_nodes.contains(node)) targets_.insert(node);
}

void Prober::delay_search() { search_round_ = round_ + 1 + kSearchDelay; }

void Prober::record_report(NodeIndex helper, const ProbeReport& report) {
  if (!starved_nodes_.contains(helper)) sectors_.record_report(helper);
  unreachable_nodes_ |= report.unreachable_nodes;
  covered_rounds_.raise_nodes(covering_answers_.merge_table(report.covering_answers), round_);
  const IndexSet newly_reached_nodes = own_rounds_.raise_nodes(report.responding_nodes, round_);
  for (const NodeIndex node : (report.responding_nodes & indirect_targets_).to_vector()) {
    // The answers of other helpers arrive in the same round.
    if (newly_reached_nodes.contains(node) || !relaying_helpers_.contains(node)) {
      relaying_helpers_[node] = helper;
    }
  }
  for (const NodeIndex node : (report.responding_nodes | report.accepting_nodes).to_vector()) {
    crash_checker_.record_witness(node, helper);
  }
}

void Prober::record_refusal(NodeIndex node, NodeIndex reporter) {
  if (crash_checker_.record_refusal(node, reporter)) {
    add_refusing_nodes(IndexSet::from_indexes({node}));
  }
}

void Prober::add_refusing_nodes(const IndexSet& nodes) {
  if (nodes.empty()) return;
  newly_refusing_nodes_ |= nodes;
  refusal_throttle_.request_run();
}

// Their children too, so that a crash of many generations does not take a round for each.
void Prober::probe_refusing_nodes() {
  const IndexSet nodes = std::exchange(newly_refusing_nodes_, {}) - context_.view.dead_nodes;
  if (nodes.empty()) return;
  log_event(context_.scheduler, "node_suspected", nodes, "its port has refused a connection");
  IndexSet children;
  for (const NodeIndex node : nodes.to_vector()) {
    for (const NodeIndex child : tree_.get_children(node)) children.insert(child);
  }
  const uint32_t target_count = (targets_ - crash_checker_.get_suspects()).size();
  // Enough delegates reach the children sooner.
  const uint32_t child_count = sectors_.get_delegate_count() >= kMaxHelperCount
                                   ? 0
                                   : kMaxTargetCount - std::min(kMaxTargetCount, target_count);
  const IndexSet targets = (nodes - targets_) | take_first_nodes(children - targets_, child_count);
  for (const NodeIndex node : targets.to_vector()) {
    links_.send_frame(node, heartbeat_.get_frame(node));
  }
  targets_ |= targets;
  indirect_targets_ |= nodes;
  probe_indirectly(nodes);
}

// Successive checks have the same helpers, whose links are open.
std::set<NodeIndex> Prober::start_crash_check(const IndexSet& nodes) {
  const IndexSet usable_nodes = find_reached_nodes(2) - indirect_targets_ - nodes;
  crash_check_helpers_ = crash_check_helpers_ & usable_nodes;
  const auto other_nodes = (usable_nodes - crash_check_helpers_).to_vector();
  const size_t count =
      std::min<size_t>(other_nodes.size(), kMaxHelperCount - crash_check_helpers_.size());
  for (size_t index = 0; index < count; ++index) {
    crash_check_helpers_.insert(other_nodes[index * other_nodes.size() / count]);
  }
  const auto helpers = crash_check_helpers_.to_vector();
  for (const NodeIndex helper : helpers) {
    send_indirect_probe(helper, nodes, /*is_crash_check=*/true);
  }
  return {helpers.begin(), helpers.end()};
}

IndexSet Prober::confirm_crashes() {
  return crash_checker_.confirm_crashes(std::bind_front(&Prober::start_crash_check, this));
}

}  // namespace banyan::membership

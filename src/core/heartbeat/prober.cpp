#include "core/heartbeat/prober.hpp"

#include <algorithm>
#include <cmath>
#include <numbers>
#include <ranges>
#include <set>

namespace banyan::membership {
namespace {

// Limits the silent nodes that the root dials in one round, among the topmost and the deep ones.
uint32_t get_probe_budget(uint32_t node_count) { return std::max(64U, node_count / 16); }
// Limit the probes that the root delegates in one round.
constexpr size_t kMaxHelperCount = 16;
constexpr size_t kMaxProbesPerHelper = 1024;
// Limit the search for a path to nodes that the first helper has not reached either.
constexpr size_t kSearchingHelperCount = 4;
constexpr size_t kMaxSearchedNodeCount = 16;
static_assert(kMaxHelperCount * kMaxProbesPerHelper >= kMaxNodeCount);

}  // namespace

Prober::Prober(const Context& context, PeerLinks& links)
    : context_(context),
      links_(links),
      tree_(context.get_heartbeat_tree(context.view.dead_nodes)),
      children_(tree_.get_children(kRootNode)),
      refusal_timer_(context.scheduler) {
  // A candidate has no time to wait for the tree.
  if (context.view.get_term() != 0) return;
  covered_rounds_.raise_nodes(context.get_live_nodes(), round_);
}

void Prober::update_tree() {
  const IndexSet& dead_nodes = context_.view.dead_nodes;
  tree_ = context_.get_heartbeat_tree(dead_nodes);
  children_ = tree_.get_children(kRootNode);
  targets_ = targets_ - dead_nodes;
  for (const NodeIndex child : children_) targets_.insert(child);
  indirect_targets_ = indirect_targets_ - dead_nodes;
  std::erase_if(refusals_, [&](const auto& entry) { return dead_nodes.contains(entry.first); });
  std::erase_if(relaying_helpers_, [&](const auto& entry) {
    return dead_nodes.contains(entry.first) || dead_nodes.contains(entry.second);
  });
  const auto is_dead = [&](NodeIndex node) { return dead_nodes.contains(node); };
  std::erase_if(crash_checks_, [&](const auto& entry) {
    return is_dead(entry.first) || std::ranges::any_of(entry.second.answered_peers, is_dead);
  });
}

IndexSet Prober::find_recent_nodes(const SequenceTable& rounds, Round round_count) const {
  return rounds.find_nodes_since(round_ - round_count) - context_.view.dead_nodes;
}

IndexSet Prober::find_reached_nodes(Round round_count) const {
  return find_recent_nodes(covered_rounds_, round_count) |
         find_recent_nodes(own_rounds_, round_count);
}

IndexSet Prober::get_refusing_nodes() const {
  IndexSet nodes;
  for (const auto& [node, reporters] : refusals_) nodes.insert(node);
  return nodes;
}

void Prober::start_round(const Frame& heartbeat, const RoundOptions& options) {
  ++round_;
  for (auto& [node, reporters] : refusals_) {
    std::erase_if(reporters, [&](const auto& entry) { return entry.second < round_ - 2; });
  }
  std::erase_if(refusals_, [](const auto& entry) { return entry.second.empty(); });
  std::erase_if(crash_checks_, [&](const auto& entry) { return !refusals_.contains(entry.first); });

  const IndexSet covered_nodes = find_recent_nodes(covered_rounds_) - options.stale_nodes;
  const IndexSet reached_nodes = find_reached_nodes();
  const IndexSet refusing_nodes = get_refusing_nodes();
  const auto is_top = [&](NodeIndex node) {
    const NodeIndex parent = tree_.get_parent(node);
    return parent == kRootNode || reached_nodes.contains(parent) || refusing_nodes.contains(parent);
  };
  IndexSet top_nodes;
  IndexSet deep_nodes;
  for (const NodeIndex node : (context_.get_live_nodes() - reached_nodes).to_vector()) {
    (is_top(node) || is_top(tree_.get_parent(node)) ? top_nodes : deep_nodes).insert(node);
  }
  deep_nodes = deep_nodes - options.starting_nodes;
  if (!options.is_urgent) deep_nodes = deep_nodes - find_reached_nodes(2);
  deep_nodes |= options.stale_nodes - top_nodes;

  // A node that has answered a probe remains a target through an outage, without taking turns.
  answering_targets_ = (answering_targets_ | find_recent_nodes(own_rounds_)) - covered_nodes -
                       context_.view.dead_nodes;
  IndexSet targets = answering_targets_ | refusing_nodes | take_turn(top_nodes, top_cursor_) |
                     take_turn(deep_nodes, deep_cursor_);
  for (const NodeIndex child : children_) targets.insert(child);
  if (options.keeps_targets) targets |= find_recent_nodes(direct_rounds_);
  if (const Term term = context_.view.get_term(); term != 0) {
    targets |= IndexSet::from_indexes({get_host_node(term)}) - covered_nodes;
  }
  indirect_targets_ = (targets & targets_) - find_recent_nodes(direct_rounds_) - covered_nodes;
  indirect_targets_ |= refusing_nodes;
  targets_ = targets - context_.view.dead_nodes;
  std::erase_if(relaying_helpers_,
                [&](const auto& entry) { return !indirect_targets_.contains(entry.first); });
  send_heartbeat(heartbeat);
  search_paths(indirect_targets_ - find_reached_nodes(to_rounds(kRootTimeout)));
  const IndexSet urgent_nodes = options.stale_nodes - reached_nodes;
  if (!targets_.contains(urgent_nodes - context_.view.dead_nodes)) delegate_probes(urgent_nodes);
  links_.close_idle_links(children_);
}

IndexSet Prober::take_turn(const IndexSet& nodes, NodeIndex& cursor) const {
  const uint32_t budget = get_probe_budget(context_.get_node_count());
  if (nodes.size() <= budget) return nodes;
  IndexSet chosen_nodes;
  for (uint32_t count = 0; count < budget; ++count) {
    cursor = nodes.find_next(cursor).value_or(nodes.get_ranges().front().first);
    chosen_nodes.insert(cursor++);
  }
  return chosen_nodes;
}

void Prober::send_heartbeat(const Frame& heartbeat) {
  heartbeat_ = heartbeat;
  for (const NodeIndex node : targets_.to_vector()) links_.send_frame(node, heartbeat);
  probe_indirectly(indirect_targets_);
}

// Those on another machine, preferably with a link. With `includes_local_nodes` also the nodes
// on the root's machine that have one.
std::vector<NodeIndex> Prober::find_helpers(bool includes_local_nodes) const {
  const NodeTable& table = *context_.table;
  const IndexSet unusable_nodes = indirect_targets_ | get_refusing_nodes();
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
  nodes.resize(std::min(nodes.size(), kMaxHelperCount));
  return nodes;
}

void Prober::send_indirect_probe(NodeIndex helper, const IndexSet& nodes) {
  links_.send_frame(helper, make_frame(wire::MembershipIndirectProbeT{.targets = nodes.to_wire()},
                                       encode_frame(heartbeat_)));
}

// A helper that has relayed a node's answer remains one for that node. While the node is silent,
// each other helper keeps its turn for a few rounds, so that a slow handshake can complete.
void Prober::probe_indirectly(const IndexSet& nodes) {
  const auto turn = static_cast<size_t>(round_ / to_rounds(kRootTimeout));
  std::map<NodeIndex, IndexSet> helper_targets;
  IndexSet relayed_nodes;
  for (const auto& [node, helper] : relaying_helpers_) {
    if (!nodes.contains(node) || refusals_.contains(helper)) continue;
    helper_targets[helper].insert(node);
    relayed_nodes.insert(node);
  }
  const auto send_probe = [&](const IndexSet& targets, bool includes_local_nodes) {
    if (targets.empty()) return;
    const auto helpers = find_helpers(includes_local_nodes);
    if (!helpers.empty()) helper_targets[helpers[turn % helpers.size()]] |= targets;
  };
  // Only another machine can confirm a refusal, but any node may have the one working path.
  send_probe(nodes & get_refusing_nodes(), /*includes_local_nodes=*/false);
  send_probe(nodes - (relayed_nodes & find_recent_nodes(own_rounds_)),
             /*includes_local_nodes=*/true);
  for (const auto& [helper, targets] : helper_targets) send_indirect_probe(helper, targets);
}

// The root's children are often in one rack, so these helpers are spread over all reached nodes.
void Prober::search_paths(const IndexSet& nodes) {
  IndexSet targets;
  for (const NodeIndex node : nodes.to_vector()) {
    if (targets.size() < kMaxSearchedNodeCount && !links_.has_path(node)) targets.insert(node);
  }
  if (targets.empty()) return;
  const auto helpers = (find_reached_nodes() - indirect_targets_).to_vector();
  const size_t count = std::min(helpers.size(), kSearchingHelperCount);
  // Steps of the golden section cover a range evenly after any number of turns.
  const auto turn = round_ / to_rounds(kSuspicionTimeout);
  const double offset = std::fmod(static_cast<double>(turn) * std::numbers::phi, 1.0);
  for (size_t index = 0; index < count; ++index) {
    const double position = (static_cast<double>(index) + offset) / static_cast<double>(count);
    send_indirect_probe(
        helpers[static_cast<size_t>(position * static_cast<double>(helpers.size()))], targets);
  }
}

// Each helper gets a fixed range of the tree, or several in turn if there are too few helpers.
void Prober::delegate_probes(const IndexSet& nodes) {
  const auto helpers = find_helpers(/*includes_local_nodes=*/true);
  const size_t node_count = context_.get_node_count();
  const size_t range_count = std::max(helpers.size(), (node_count - 1) / kMaxProbesPerHelper + 1);
  size_t range_index = static_cast<size_t>(round_) * helpers.size();
  for (const NodeIndex helper : helpers) {
    const size_t index = range_index++ % range_count;
    const IndexSet targets =
        nodes & IndexSet({static_cast<NodeIndex>(index * node_count / range_count),
                          static_cast<NodeIndex>((index + 1) * node_count / range_count)});
    if (!targets.empty()) send_indirect_probe(helper, targets);
  }
}

void Prober::record_answer(NodeIndex peer, NodeIndex node, const SequenceTable& answers) {
  const auto sender = IndexSet::from_indexes({node});
  const IndexSet covered_nodes = covering_answers_.merge_table(answers, sender);
  covered_rounds_.raise_nodes(covered_nodes, round_);
  const bool was_reached = own_rounds_.raise_nodes(sender, round_).empty();
  if (const auto check = crash_checks_.find(node); check != crash_checks_.end()) {
    check->second.answered_peers.insert(peer == node ? kRootNode : peer);
  }
  if (peer != node) {
    // The answers of other helpers arrive in the same round.
    if (!was_reached || !relaying_helpers_.contains(node)) relaying_helpers_[node] = peer;
    return;
  }
  direct_rounds_.raise_nodes(sender, round_);
  if (const auto entry = refusals_.find(node); entry != refusals_.end()) {
    entry->second.erase(kRootNode);
  }
}

void Prober::record_refusal(NodeIndex node, NodeIndex reporter) {
  if (const auto check = crash_checks_.find(node); check != crash_checks_.end()) {
    if (check->second.answered_peers.contains(reporter)) {
      crash_checks_.erase(check);  // The node may have crashed since that answer.
    } else {
      check->second.pending_helpers.erase(reporter);
    }
  }
  const auto [entry, is_new] = refusals_.try_emplace(node);
  entry->second[reporter] = round_;
  if (!is_new) return;
  log_event(context_.scheduler, "node_suspected", IndexSet::from_indexes({node}),
            "its port has refused a connection");
  newly_refusing_nodes_.insert(node);
  refusal_timer_.start_unless_pending({}, [this] { probe_refusing_nodes(); });
}

// Their children too, so that a crash of many generations does not take a round for each.
void Prober::probe_refusing_nodes() {
  const IndexSet nodes = std::exchange(newly_refusing_nodes_, {}) - context_.view.dead_nodes;
  IndexSet targets = nodes;
  for (const NodeIndex node : nodes.to_vector()) {
    for (const NodeIndex child : tree_.get_children(node)) targets.insert(child);
  }
  for (const NodeIndex node : (targets - targets_).to_vector()) links_.send_frame(node, heartbeat_);
  targets_ |= targets;
  indirect_targets_ |= nodes;
  probe_indirectly(nodes);
}

void Prober::start_crash_checks(const IndexSet& nodes) {
  if (nodes.empty()) return;
  const auto helpers = (find_reached_nodes(2) - indirect_targets_ - nodes).to_vector();
  const size_t count = std::min(helpers.size(), kMaxHelperCount);
  CrashCheck check{.start_round = round_};
  for (size_t index = 0; index < count; ++index) {
    const NodeIndex helper = helpers[index * helpers.size() / count];
    check.pending_helpers.insert(helper);
    send_indirect_probe(helper, nodes);
  }
  for (const NodeIndex node : nodes.to_vector()) {
    auto& pending_helpers = (crash_checks_[node] = check).pending_helpers;
    for (const auto& [reporter, round] : refusals_.at(node)) pending_helpers.erase(reporter);
  }
}

// A silent helper gets one whole round.
bool Prober::is_pending(const CrashCheck& check) const {
  return check.answered_peers.empty() &&
         round_ < check.start_round + to_rounds(kSuspicionTimeout) &&
         std::ranges::any_of(check.pending_helpers,
                             [&](NodeIndex helper) { return !refusals_.contains(helper); });
}

// Helpers dial in ascending order, so the search starts at the highest node.
bool Prober::has_pending_crash_check() const {
  return std::ranges::any_of(std::views::reverse(crash_checks_),
                             [&](const auto& entry) { return is_pending(entry.second); });
}

IndexSet Prober::confirm_crashes() {
  const auto suspects = find_crash_suspects().to_vector();
  IndexSet unchecked_nodes;
  for (const NodeIndex node : suspects) {
    if (!crash_checks_.contains(node)) unchecked_nodes.insert(node);
  }
  start_crash_checks(unchecked_nodes);
  IndexSet crashed_nodes;
  for (const NodeIndex node : suspects) {
    const CrashCheck& check = crash_checks_.at(node);
    if (check.answered_peers.empty() && !is_pending(check)) crashed_nodes.insert(node);
  }
  return crashed_nodes;
}

IndexSet Prober::find_crash_suspects() const {
  if (refusals_.empty()) return {};
  const NodeTable& table = *context_.table;
  const uint32_t root_machine = table.get_machine_index(kRootNode);
  const auto is_on_other_machine = [&](NodeIndex node) {
    return table.get_machine_index(node) != root_machine;
  };
  // These could confirm a refusal. A node that refuses only another node may well be running.
  // So may one whose link is open: a crash resets it, but the root's own firewall does not.
  auto other_nodes = context_.get_live_nodes().to_vector();
  std::erase_if(other_nodes, [&](NodeIndex node) {
    return refusals_.contains(node) && refusals_.at(node).contains(kRootNode) &&
           !links_.has_link(node);
  });
  const size_t min_reporter_count = other_nodes.empty() ? 1 : 2;
  const size_t min_machine_count = std::ranges::any_of(other_nodes, is_on_other_machine) ? 2 : 1;
  IndexSet crashed_nodes;
  for (const auto& [node, reporters] : refusals_) {
    std::set<uint32_t> machines;
    for (const auto& [reporter, round] : reporters) {
      machines.insert(table.get_machine_index(reporter));
    }
    if (reporters.size() >= min_reporter_count && machines.size() >= min_machine_count) {
      crashed_nodes.insert(node);
    }
  }
  return crashed_nodes;
}

}  // namespace banyan::membership

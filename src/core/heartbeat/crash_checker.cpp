#include "core/heartbeat/crash_checker.hpp"

#include <algorithm>
#include <ranges>

#include "core/heartbeat/timing.hpp"

namespace banyan::membership {

void CrashChecker::start_round() {
  ++round_;
  for (auto* refusals : {&refusals_, &waiting_refusals_}) {
    for (auto& [node, reporters] : *refusals) {
      std::erase_if(reporters, [&](const auto& entry) { return entry.second < round_ - 2; });
    }
    std::erase_if(*refusals, [](const auto& entry) { return entry.second.empty(); });
  }
  // An outage ends the refusals, but must not make the root forget the firewall.
  std::erase_if(checks_, [&](const auto& entry) {
    return !is_suspect(entry.first) && entry.second.witnesses.empty();
  });
}

IndexSet CrashChecker::remove_dead_nodes() {
  const auto is_dead = [&](NodeIndex node) { return context_.view.dead_nodes.contains(node); };
  for (auto* refusals : {&refusals_, &waiting_refusals_}) {
    std::erase_if(*refusals, [&](const auto& entry) { return is_dead(entry.first); });
  }
  std::erase_if(checks_, [&](const auto& entry) {
    return is_dead(entry.first) || std::ranges::any_of(entry.second.witnesses, is_dead);
  });
  IndexSet new_suspects;
  while (refusals_.size() < kMaxSuspectCount && !waiting_refusals_.empty()) {
    new_suspects.insert(waiting_refusals_.begin()->first);
    refusals_.insert(waiting_refusals_.extract(waiting_refusals_.begin()));
  }
  return new_suspects;
}

bool CrashChecker::record_refusal(NodeIndex node, NodeIndex reporter) {
  if (const auto check = checks_.find(node); check != checks_.end()) {
    if (check->second.witnesses.contains(reporter)) {
      checks_.erase(check);  // The node may have crashed since.
    } else {
      check->second.pending_helpers.erase(reporter);
    }
  }
  const bool is_new = !is_suspect(node);
  if (is_new && refusals_.size() >= kMaxSuspectCount) {
    waiting_refusals_[node][reporter] = round_;
    return false;
  }
  waiting_refusals_.erase(node);
  refusals_[node][reporter] = round_;
  return is_new;
}

void CrashChecker::record_witness(NodeIndex node, NodeIndex witness) {
  if (const auto check = checks_.find(node); check != checks_.end()) {
    check->second.witnesses.insert(witness);
  }
  if (const auto entry = refusals_.find(node); entry != refusals_.end() && witness == kRootNode) {
    entry->second.erase(kRootNode);
  }
}

IndexSet CrashChecker::get_suspects() const {
  IndexSet nodes;
  for (const auto& [node, reporters] : refusals_) nodes.insert(node);
  return nodes;
}

std::set<NodeIndex> CrashChecker::get_witnesses(NodeIndex node) const {
  const auto check = checks_.find(node);
  return check == checks_.end() ? std::set<NodeIndex>() : check->second.witnesses;
}

// A silent helper gets one whole round.
bool CrashChecker::is_pending(const Check& check) const {
  return check.witnesses.empty() && round_ < check.start_round + to_rounds(kSuspicionTimeout) &&
         !std::ranges::all_of(check.pending_helpers, [&](NodeIndex helper) {
           return is_suspect(helper) || waiting_refusals_.contains(helper);
         });
}

// Helpers dial in ascending order, so the search starts at the highest node.
bool CrashChecker::has_pending_check() const {
  return std::ranges::any_of(std::views::reverse(checks_),
                             [&](const auto& entry) { return is_pending(entry.second); });
}

IndexSet CrashChecker::confirm_crashes(const CheckStarter& start_check) {
  if (waiting_refusals_.size() > kMaxWaitingCount || has_pending_check()) return {};
  const auto nodes = find_twice_refusing_nodes().to_vector();
  IndexSet unchecked_nodes;
  for (const NodeIndex node : nodes) {
    if (!checks_.contains(node)) unchecked_nodes.insert(node);
  }
  if (!unchecked_nodes.empty()) {
    const Check check{.start_round = round_, .pending_helpers = start_check(unchecked_nodes)};
    for (const NodeIndex node : unchecked_nodes.to_vector()) {
      auto& pending_helpers = (checks_[node] = check).pending_helpers;
      for (const auto& [reporter, round] : refusals_.at(node)) pending_helpers.erase(reporter);
    }
  }
  IndexSet crashed_nodes;
  for (const NodeIndex node : nodes) {
    const Check& check = checks_.at(node);
    if (check.witnesses.empty() && !is_pending(check)) crashed_nodes.insert(node);
  }
  return crashed_nodes;
}

IndexSet CrashChecker::find_twice_refusing_nodes() const {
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
  IndexSet nodes;
  for (const auto& [node, reporters] : refusals_) {
    std::set<uint32_t> machines;
    for (const auto& [reporter, round] : reporters) {
      machines.insert(table.get_machine_index(reporter));
    }
    if (reporters.size() >= min_reporter_count && machines.size() >= min_machine_count) {
      nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace banyan::membership

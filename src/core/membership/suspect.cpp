#include "core/membership/suspect.hpp"

#include <algorithm>
#include <set>
#include <tuple>

namespace banyan::membership {
namespace {

constexpr uint32_t kRequiredProberCount = 2;
constexpr size_t kMaxProberCount = 5;
// Runs of this many nodes get the same probers, which keeps the sets of targets compact.
constexpr uint32_t kAssignmentBlockSize = 8;

}  // namespace

void Suspect::record_contact(EvaluationTime now) {
  unreached_time_ = now.real;
  crash_view_count_ = 0;
  has_refused_ = false;
  has_inherited_failures_ = false;
  failures_ = joint_failures_ = {};
  for (Probe& probe : probes_) probe = {probe.prober};
}

void Suspect::record_failure(NodeIndex prober, EvaluationTime now) {
  const auto probe = std::ranges::find(probes_, prober, &Probe::prober);
  if (probe == probes_.end()) return;
  if (!probe->failures.is_recent(now)) probe->failures = {};
  probe->failures.add_report(now);
  failures_.add_report(now);
  const auto has_failed_now = [&](const Probe& other) {
    return other.failures.last_time == now.active;
  };
  if (std::ranges::count_if(probes_, has_failed_now) >= kRequiredProberCount) {
    joint_failures_.add_report(now);
  }
}

void Suspect::inherit_failures(Duration failure_duration, EvaluationTime now) {
  if (failure_duration <= failures_.duration) return;
  failures_.duration = failure_duration;
  unreached_time_ = std::min(unreached_time_, now.real - failure_duration);
  has_inherited_failures_ = true;
}

Duration Suspect::get_required_probe_duration(EvaluationTime now) const {
  if ((has_inherited_failures_ && failures_.duration >= kConclusiveFailureDuration) ||
      joint_failures_.duration >= kTotalFailureDuration) {
    return kEvaluationInterval;
  }
  const bool is_overdue = has_inherited_failures_ || now.real >= unreached_time_ + kOverdueDelay;
  return is_overdue ? kOverdueFailureDuration : kProberFailureDuration;
}

bool Suspect::is_proven_dead(const IndexSet& responsive_probers, EvaluationTime now) const {
  if (failures_.duration < kTotalFailureDuration) return false;
  const Duration required_duration = get_required_probe_duration(now);
  const auto failed_probe_count = std::ranges::count_if(probes_, [&](const Probe& probe) {
    return probe.failures.duration >= required_duration && probe.failures.is_recent(now);
  });
  return failed_probe_count >= std::min(kRequiredProberCount, responsive_probers.size());
}

void Suspect::update_refused_probes(const std::function<bool(NodeIndex)>& is_refused) {
  for (Probe& probe : probes_) probe.is_refused = is_refused(probe.prober);
}

bool Suspect::is_proven_crashed(const Context& context, const IndexSet& responsive_probers,
                                EvaluationTime now) const {
  std::set<uint32_t> probing_machines;
  std::set<uint32_t> refused_machines;
  uint32_t refusal_count = 0;
  for (const Probe& probe : probes_) {
    if (!responsive_probers.contains(probe.prober)) continue;
    const uint32_t machine = context.table->get_machine_index(probe.prober);
    probing_machines.insert(machine);
    if (!probe.is_refused) continue;
    refused_machines.insert(machine);
    ++refusal_count;
  }
  if (refusal_count == 1 && responsive_probers.size() == 1) {
    return context.get_live_nodes().size() == 1 ||
           now.real >= unreached_time_ + kWitnessSearchTimeout;
  }
  return refusal_count >= kRequiredProberCount &&
         refused_machines.size() >= std::min<size_t>(kRequiredProberCount, probing_machines.size());
}

Duration Suspect::get_probe_delay(const Tree& tree, NodeIndex node,
                                  const IndexSet& unreached_nodes) const {
  const NodeIndex parent = tree.get_parent(node);
  if (!unreached_nodes.contains(parent)) return kProbeDelay;
  // Consecutive crash views mean that the successors of crashed heads have crashed too. The tree
  // would find such a run of crashes at the rate of one per view.
  if (crash_view_count_ > 1 || !unreached_nodes.contains(tree.get_parent(parent))) {
    return kChildProbeDelay;
  }
  return kDescendantProbeDelay;
}

void Suspect::assign_probers(const Context& context, NodeIndex node,
                             const IndexSet& unreached_nodes, std::span<const NodeIndex> candidates,
                             const IndexSet& responsive_probers, EvaluationTime now) {
  if (probes_.empty() && !has_refused_ &&
      now.real < unreached_time_ + get_probe_delay(context.tree, node, unreached_nodes)) {
    return;
  }
  // A spare prober joins halfway or after a refusal, so that a prober's failure does not delay the
  // verdict.
  const uint32_t target_count =
      kRequiredProberCount +
      (has_refused_ || failures_.duration >= kTotalFailureDuration / 2 ? 1 : 0);
  const auto is_responsive = [&](const Probe& probe) {
    return responsive_probers.contains(probe.prober);
  };
  while (std::ranges::count_if(probes_, is_responsive) < target_count) {
    const auto prober = choose_prober(context, node, candidates);
    if (!prober) return;
    if (probes_.size() == kMaxProberCount) {
      probes_.erase(std::ranges::find_if_not(probes_, is_responsive));
    }
    probes_.push_back({*prober});
  }
}

// Prefers network paths that have not been tried, and then spares the root.
std::optional<NodeIndex> Suspect::choose_prober(const Context& context, NodeIndex node,
                                                std::span<const NodeIndex> candidates) const {
  const NodeIndex parent = context.tree.get_parent(node);
  const auto get_machine = [&](NodeIndex index) { return context.table->get_machine_index(index); };
  const auto get_cost = [&](NodeIndex candidate) {
    const bool is_machine_tried = get_machine(candidate) == get_machine(parent) ||
                                  std::ranges::any_of(probes_, [&](const Probe& probe) {
                                    return get_machine(probe.prober) == get_machine(candidate);
                                  });
    return std::tuple(candidate == parent, is_machine_tried, candidate == kRootNode);
  };
  std::optional<NodeIndex> best;
  for (size_t offset = 0; offset < candidates.size(); ++offset) {
    const NodeIndex candidate =
        candidates[(node / kAssignmentBlockSize + offset) % candidates.size()];
    if (std::ranges::find(probes_, candidate, &Probe::prober) != probes_.end()) continue;
    if (!best || get_cost(candidate) < get_cost(*best)) best = candidate;
  }
  return best;
}

void Suspect::remove_probers(const IndexSet& probers) {
  std::erase_if(probes_, [&](const Probe& probe) { return probers.contains(probe.prober); });
}

}  // namespace banyan::membership

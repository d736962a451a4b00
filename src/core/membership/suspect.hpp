#pragma once

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "core/membership/context.hpp"
#include "core/membership/timing.hpp"

namespace banyan::membership {

struct EvaluationTime {
  TimePoint real;
  // Advances only while an evaluation is pending, and excludes stalls of the root.
  TimePoint active;
};

// The time that a series of failure reports covers, without its gaps.
struct FailureSeries {
  // A longer gap between two failure reports is no evidence: the prober was stalled or cut off.
  bool is_recent(EvaluationTime now) const { return last_time >= now.active - kReportTimeout; }
  void add_report(EvaluationTime now) {
    if (last_time && is_recent(now)) duration += now.active - *last_time;
    last_time = now.active;
  }

  Duration duration{};
  std::optional<TimePoint> last_time;
};

// The root's record of a node that its parent does not reach: its probers and their evidence.
class Suspect {
 public:
  struct Probe {
    NodeIndex prober;
    // The prober's current, uninterrupted series of failure reports.
    FailureSeries failures;
    bool is_refused = false;
  };

  explicit Suspect(EvaluationTime now) : unreached_time_(now.real) {}

  // The node has answered some watcher: discards all evidence.
  void record_contact(EvaluationTime now);
  void record_failure(NodeIndex prober, EvaluationTime now);
  // Some watcher has been refused. Returns whether that is the first refusal since the last
  // contact.
  bool record_refusal() { return !std::exchange(has_refused_, true); }
  // `is_refused` tells whether the node's port currently refuses a prober.
  void update_refused_probes(const std::function<bool(NodeIndex prober)>& is_refused);
  // Another root or candidate has seen probes fail for `failure_duration`.
  void inherit_failures(Duration failure_duration, EvaluationTime now);
  void record_crash_view() { ++crash_view_count_; }

  // Adds probers from `candidates` if `node` has been unreached long enough and too few of its
  // probers are in `responsive_probers`.
  void assign_probers(const Context& context, NodeIndex node, const IndexSet& unreached_nodes,
                      std::span<const NodeIndex> candidates, const IndexSet& responsive_probers,
                      EvaluationTime now);
  void remove_probers(const IndexSet& probers);

  const std::vector<Probe>& get_probes() const { return probes_; }
  bool has_failed_probes() const { return failures_.duration > Duration::zero(); }
  Duration get_failure_duration() const { return failures_.duration; }
  bool is_proven_dead(const IndexSet& responsive_probers, EvaluationTime now) const;
  // A packet filter can refuse connections too, so this requires refusals on two network paths.
  bool is_proven_crashed(const Context& context, const IndexSet& responsive_probers,
                         EvaluationTime now) const;

 private:
  Duration get_required_probe_duration(EvaluationTime now) const;
  Duration get_probe_delay(const Tree& tree, NodeIndex node, const IndexSet& unreached_nodes) const;
  std::optional<NodeIndex> choose_prober(const Context& context, NodeIndex node,
                                         std::span<const NodeIndex> candidates) const;

  TimePoint unreached_time_;  // real; the failure times are active times
  uint32_t crash_view_count_ = 0;
  bool has_refused_ = false;
  bool has_inherited_failures_ = false;
  std::vector<Probe> probes_;
  FailureSeries failures_;        // of any prober
  FailureSeries joint_failures_;  // of two probers at once
};

}  // namespace banyan::membership

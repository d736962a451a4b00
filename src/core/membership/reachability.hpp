#pragma once

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "wire/membership_generated.h"

namespace banyan::membership {

// What one process knows from the nodes that it watches.
struct Reachability {
  // Reached from this process over responsive tree edges.
  IndexSet descendants;
  // Their ports refuse connections from this process or from a node that it reaches.
  IndexSet refusing_nodes;
  // The probe targets that answer, the descendants that those reach, and the other probe targets.
  IndexSet responsive_targets;
  IndexSet target_descendants;
  IndexSet silent_targets;
  // The probe targets whose ports refuse connections from this process itself.
  IndexSet refusing_targets;

  bool operator==(const Reachability&) const = default;

  static Reachability from_wire(const wire::MembershipReportT& report) {
    return {IndexSet::from_wire(report.descendants),
            IndexSet::from_wire(report.refusing_nodes),
            IndexSet::from_wire(report.responsive_targets),
            IndexSet::from_wire(report.target_descendants),
            IndexSet::from_wire(report.silent_targets),
            IndexSet::from_wire(report.refusing_targets)};
  }

  wire::MembershipReportT to_wire(TimePoint now) const {
    wire::MembershipReportT report;
    report.time_us = now.time_since_epoch().count();
    report.descendants = descendants.to_wire();
    report.refusing_nodes = refusing_nodes.to_wire();
    report.responsive_targets = responsive_targets.to_wire();
    report.target_descendants = target_descendants.to_wire();
    report.silent_targets = silent_targets.to_wire();
    report.refusing_targets = refusing_targets.to_wire();
    return report;
  }
};

}  // namespace banyan::membership

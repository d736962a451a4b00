// Divides a large search among responsive nodes, so that the root's work does not grow with it.
//
// The nodes form at most kMaxSectorCount equal sectors. Each sector with a target has one
// delegate, which gets the root's heartbeats directly and forwards them to those targets
// (ProbeHelper). Every survivor that is found can take a further sector, so the search speeds up
// exponentially. A delegate stays while it reports, so a survivor is dialed once. Targets that stay
// silent also get the delegate of a distant sector, in case only the first one's paths are bad.
#pragma once

#include <map>
#include <optional>

#include "core/heartbeat/sequence_table.hpp"

namespace banyan::membership {

class SectorMap {
 public:
  static constexpr uint32_t kMaxSectorCount = 128;

  SectorMap(uint32_t node_count, const IndexSet& dead_nodes);

  // `responsive_nodes` are those that may become delegates.
  void start_round(const IndexSet& targets, const IndexSet& responsive_nodes);
  // Returns the delegates that have got a further sector.
  std::vector<NodeIndex> assign_sectors(const IndexSet& responsive_nodes);
  void record_report(NodeIndex helper);
  void set_node_count(uint32_t node_count, const IndexSet& dead_nodes);
  // They are neither targets nor delegates any more.
  void remove_nodes(const IndexSet& nodes);

  const IndexSet& get_targets() const { return targets_; }
  // Includes the targets of `ignored_delegates`.
  IndexSet get_unassigned_targets(const IndexSet& ignored_delegates = {}) const;
  // Those whose reports are overdue. They remain only while no other node responds.
  IndexSet get_silent_delegates() const;
  size_t get_delegate_count() const { return delegates_.size(); }
  std::map<NodeIndex, IndexSet> get_targets_by_delegate() const;

 private:
  struct Sector {
    IndexRange nodes;
    std::optional<NodeIndex> delegate;
    std::optional<Round> first_report_round;
    // For a new delegate's first report. It doubles whenever a responsive one is replaced.
    Round report_timeout = 0;
  };
  struct Delegate {
    uint32_t sector_count = 0;
    Round deadline_round = 0;  // for its next report
  };

  void replace_silent_delegates(const IndexSet& responsive_nodes);
  void assign_sector(Sector& sector, NodeIndex node);
  void release_sector(Sector& sector);
  bool is_unassigned(const Sector& sector) const;
  std::optional<NodeIndex> find_second_delegate(size_t sector_index) const;

  std::vector<Sector> sectors_;
  std::map<NodeIndex, Delegate> delegates_;
  IndexSet targets_;
  IndexSet late_targets_;  // with a second delegate
  IndexSet replaced_delegates_;
  Round round_ = 0;
  Round replacement_round_ = 0;     // no silent delegate is replaced before it
  Round shortage_round_count_ = 0;  // consecutive rounds that ended with an unassigned sector
};

}  // namespace banyan::membership

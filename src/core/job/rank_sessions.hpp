// Which interfaces the local ranks of a job have initialized and finalized.
#pragma once

#include <map>

#include "core/job/job_table.hpp"

namespace banyan {

class RankSessions {
 public:
  void open_session(Rank rank, RankInterface interface) {
    get_sessions(interface).initialized_ranks.insert(rank);
    get_sessions(interface).active_ranks.insert(rank);
    terminated_ranks_.erase(rank);
  }
  void close_session(Rank rank, RankInterface interface, uint64_t dead_ranks_epoch) {
    get_sessions(interface).active_ranks.erase(rank);
    if (interface == RankInterface::kLibbanyan) final_epochs_.emplace(rank, dead_ranks_epoch);
  }

  // The session stays open, since it was not finalized.
  void record_termination(Rank rank) { terminated_ranks_.insert(rank); }

  // Whether the process of the rank's latest session has terminated.
  bool has_terminated(Rank rank) const { return terminated_ranks_.contains(rank); }
  bool has_initialized(Rank rank) const {
    return libbanyan_.initialized_ranks.contains(rank) || pmi_.initialized_ranks.contains(rank);
  }
  bool has_open_session(Rank rank) const {
    return libbanyan_.active_ranks.contains(rank) || pmi_.active_ranks.contains(rank);
  }
  const IndexSet& get_pmi_ranks() const { return pmi_.initialized_ranks; }
  // Whether FailurePolicy::Auto lets the job continue if `rank` dies now.
  bool is_death_survivable(Rank rank) const {
    return libbanyan_.initialized_ranks.contains(rank) && !pmi_.active_ranks.contains(rank);
  }
  // The ranks that can learn of the deaths up to `dead_ranks_epoch`, or could before they
  // finalized. A rank with an open PMI session may be blocked in MPI, which reports no death.
  IndexSet get_notified_ranks(uint64_t dead_ranks_epoch) const {
    IndexSet ranks = libbanyan_.active_ranks;
    for (const auto& [rank, final_epoch] : final_epochs_) {
      if (final_epoch >= dead_ranks_epoch) ranks.insert(rank);
    }
    return ranks - pmi_.active_ranks;
  }

 private:
  struct InterfaceSessions {
    IndexSet initialized_ranks;  // at least once
    IndexSet active_ranks;       // initialized, and not finalized since
  };

  InterfaceSessions& get_sessions(RankInterface interface) {
    return interface == RankInterface::kPmi ? pmi_ : libbanyan_;
  }

  InterfaceSessions libbanyan_;
  InterfaceSessions pmi_;
  IndexSet terminated_ranks_;
  std::map<Rank, uint64_t> final_epochs_;  // Job::dead_ranks_epoch at banyan_finalize
};

}  // namespace banyan

// What this node's ranks of one job have to do with the ranks of other jobs.
//
// If the job continues after deaths, its programs get an event for each rank with which a local
// rank has passed a fence. Any other job ends if a rank dies while a local rank is connected to it.
//
// Another job's values stay as long as a fence, a group or a connection holds them. A connection
// ends with its disconnection, and takes the fences among its members along. It also ends with the
// other job, but a reader may not know that yet, so those values only become evictable.
#pragma once

#include <list>

#include "pmi/job_context.hpp"
#include "pmi/pmix/event_router.hpp"

namespace banyan::pmi {

class Connections {
 public:
  Connections(JobContext& context, EventRouter& events) : context_(context), events_(events) {}

  // `rank` has passed a fence of `members`, which are of several jobs.
  void add_fence(Rank rank, const GroupMembers& members, wire::pmi::ConnectionChange change);
  void record_open_mpi_program() { has_open_mpi_ = true; }
  void handle_job_state(const RemoteJob& job);

 private:
  // The local ranks that are in each. A connection keeps its entry after its end.
  using RankTable = std::map<GroupMembers, std::multiset<Rank>>;

  bool has_been_connected(const GroupMembers& members) const;
  bool is_in_group(Rank rank, const GroupMembers& members) const;
  void disconnect_rank(Rank rank, const GroupMembers& members);
  void report_deaths(const RemoteJob& job);
  ValueRetention select_retention(JobId job_id) const;

  JobContext& context_;
  EventRouter& events_;
  GroupMembers known_ranks_;  // of jobs that have not been removed
  RankTable connections_;
  RankTable groups_;
  std::set<GroupMembers> fences_;  // outside any group, that no disconnection has followed
  bool has_open_mpi_ = false;
  std::list<Timer> event_timers_;
};

}  // namespace banyan::pmi

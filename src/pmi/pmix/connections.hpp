// The ranks of other jobs whose deaths concern this node's ranks of one job.
//
// If the job continues after deaths, its programs get an event for each rank with which a local
// rank has passed a fence. Any other job ends if a rank dies while a local rank is connected to it.
#pragma once

#include "pmi/job_context.hpp"
#include "pmi/pmix/event_router.hpp"

namespace banyan::pmi {

class Connections {
 public:
  Connections(JobContext& context, EventRouter& events) : context_(context), events_(events) {}

  // `rank` has passed a fence of `members`, which are of several jobs.
  void add_fence(Rank rank, const GroupMembers& members, wire::pmi::ConnectionChange change);
  void handle_job_state(const RemoteJob& job);

 private:
  void disconnect_rank(Rank rank, const GroupMembers& members);

  JobContext& context_;
  EventRouter& events_;
  GroupMembers known_ranks_;                                 // of jobs that have not been removed
  std::map<GroupMembers, std::multiset<Rank>> connections_;  // with their connected local ranks
};

}  // namespace banyan::pmi

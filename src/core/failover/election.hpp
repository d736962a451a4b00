// How the nodes of a resident tree replace their root.
//
// The lowest node that misses the root starts a candidate: a root process with a higher term
// (SuccessorSearch). The candidate's heartbeats carry two ballots, and the answers the votes
// (Voter).
//
//   pre-vote  the node has lost the root. It binds nobody, so a lone candidate disturbs nothing.
//   vote      the node follows no lower term from now on, and returns its newest heartbeat.
//
// Each needs more than half of the live voters, and so meets the quorum of every commit. The
// candidate continues from the newest heartbeat that it gets. Its first view, once committed, makes
// it the root of the mesh, where it collects the log and resumes the jobs (Root::recover_state).
#pragma once

#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::failover {

// The candidate's side.
class Election {
 public:
  // Puts `state`, whose `answers` are then the votes, into the pre-vote phase.
  Election(const membership::Context& context, membership::Heartbeat& state);

  // After each answer, with its payload. Returns true if `state` has entered the next phase.
  bool count_votes(const Bytes& accepted_heartbeat);
  // Whether the tree has voters that this candidate does not know, so that it cannot win.
  bool is_outdated() const;

 private:
  bool is_majority(const IndexSet& voters, const Joins& joins, const IndexSet& dead_nodes) const;
  bool adopt_state(const IndexSet& voters);

  const membership::Context& context_;
  membership::Heartbeat& state_;
  membership::Heartbeat newest_heartbeat_;
};

}  // namespace banyan::failover

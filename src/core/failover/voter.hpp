// A node's side of elections (election.hpp): what it has promised and what it has accepted.
#pragma once

#include "core/base/invariant.hpp"
#include "core/heartbeat/context.hpp"
#include "core/heartbeat/heartbeat.hpp"

namespace banyan::failover {

class Voter {
 public:
  explicit Voter(const membership::Context& context) : context_(context) {}

  Term get_promised_term() const { return promised_term_; }
  // Always false in a tree that is not resident.
  bool has_accepted() const { return accepted_frame_.type != 0; }
  Bytes encode_accepted() const { return has_accepted() ? encode_frame(accepted_frame_) : Bytes(); }
  // A root ends with its host, so that must not be a node that it would declare dead.
  IndexSet get_eligible_hosts() const { return context_.get_voters() - proposed_dead_nodes_; }

  bool grants_ballot(const membership::Heartbeat& heartbeat, Duration root_silence) const {
    const Term term = heartbeat.view.get_term();
    if (heartbeat.phase != membership::Phase::kPreVote || term == promised_term_) return true;
    // This node may have had one more heartbeat than the candidate's host.
    return root_silence >= membership::kRootTimeout - membership::kHeartbeatInterval &&
           get_eligible_hosts().contains(get_host_node(term));
  }

  // Returns false if `term` is not higher than the promised one.
  bool promise_term(Term term) {
    if (term <= promised_term_) return false;
    promised_term_ = term;
    return true;
  }

  void accept_heartbeat(const membership::Heartbeat& heartbeat, const Frame& frame) {
    check_invariant(heartbeat.view.get_term() == promised_term_,
                    "a node accepts only the heartbeats of the promised term");
    if (!context_.table->is_resident()) return;
    accepted_frame_ = frame;
    accepted_frame_.payload = {};  // a successor takes the announcements from the log
    proposed_dead_nodes_ = heartbeat.proposed_dead_nodes;
  }

 private:
  const membership::Context& context_;
  Term promised_term_ = 0;
  Frame accepted_frame_;
  IndexSet proposed_dead_nodes_;
};

}  // namespace banyan::failover

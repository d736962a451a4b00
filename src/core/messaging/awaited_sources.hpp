// The sources that one rank's receives allow to use the overdraft of their SendWindow.
//
// A receive from any rank awaits one of the sources that have sent an Offer. That source may be
// outside the library, so a further one is added after each timeout without a fragment. The first
// that sends a fragment is kept.
//
// A rank whose receives do not block accepts offers instead. It may leave the library at any time,
// so its inbox revokes the acceptance when the next fragment could hold the source's overdraft.
#pragma once

#include <set>

#include "core/messaging/job_context.hpp"

namespace banyan::messaging {

class AwaitedSources {
 public:
  AwaitedSources(JobContext& context, Rank rank)
      : context_(context), rank_(rank), stall_timer_(context.scheduler) {}

  void set_source_awaited(Rank source, bool is_awaited);
  void set_any_source_awaited(bool is_awaited);
  // The offer lasts until the next fragment of `source`.
  void add_offer(Rank source);
  // Awaits `source`, if it has an offer, until its message is complete or the acceptance is
  // revoked.
  void accept_offer(Rank source);
  // The same for the offering sources in turn.
  void accept_next_offer();
  void revoke_acceptance(Rank source);
  void revoke_all_acceptances();
  bool is_accepted(Rank source) const { return accepted_sources_.contains(source); }
  bool has_offers() const { return !offering_sources_.empty(); }
  // The last fragment of a message ends the receives that it matches.
  void handle_fragment(const Record& record);
  void end_sources(IndexRange sources);

 private:
  bool has_blocked_receive(Rank source) const {
    return named_sources_.contains(source) || chosen_sources_.contains(source);
  }
  void choose_next_source();
  void set_chosen_sources(const IndexSet& sources);
  void send_await(Rank source, bool is_awaited) const;

  JobContext& context_;
  Rank rank_;
  std::set<Rank> named_sources_;
  std::set<Rank> accepted_sources_;
  Rank next_accepted_source_ = 0;
  IndexSet offering_sources_;
  IndexSet chosen_sources_;  // for the receive from any rank
  Rank next_chosen_source_ = 0;
  bool is_any_source_awaited_ = false;
  Timer stall_timer_;
};

}  // namespace banyan::messaging

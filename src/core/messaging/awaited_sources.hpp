// The sources that one rank's blocked receives allow to use the overdraft of their SendWindow.
//
// A receive from any rank awaits one of the sources that have sent an Offer. That source may be
// outside the library, so a further one is added after each timeout without a fragment. The first
// that sends a fragment is kept.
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
  // The last fragment of a message ends the receives that it matches.
  void handle_fragment(const MessageRecord& record);
  void end_sources(const IndexSet& sources);

 private:
  void choose_next_source();
  void set_chosen_sources(const IndexSet& sources);
  void send_await(Rank source, bool is_awaited) const;

  JobContext& context_;
  Rank rank_;
  std::set<Rank> named_sources_;
  IndexSet offering_sources_;
  IndexSet chosen_sources_;  // for the receive from any rank
  Rank next_chosen_source_ = 0;
  bool is_any_source_awaited_ = false;
  Timer stall_timer_;
};

}  // namespace banyan::messaging

// The sources that one rank allows to use the overdraft of their SendWindow.
//
// A receive from any rank awaits one of the sources that have sent an Offer. That source may be
// outside the library, so a further one is added after each timeout without a fragment. The first
// that sends a fragment is kept.
//
// A rank may never block, so offering sources are also admitted in turn, for one message each.
// While delivery is paused, that needs a request for the source after each fragment.
//
// All destinations of a source share its overdraft, so no such fragment may wait for the rank: the
// inbox pulls it even beyond the push window. The source is then suspended until the rank reads.
#pragma once

#include <deque>
#include <set>

#include "core/messaging/job_context.hpp"

namespace banyan::messaging {

class AwaitedSources {
 public:
  struct InboxState {
    bool can_push = false;
    bool accepts_any_source = false;
  };

  AwaitedSources(JobContext& context, Rank rank, std::function<InboxState()> get_inbox_state)
      : context_(context),
        rank_(rank),
        get_inbox_state_(std::move(get_inbox_state)),
        stall_timer_(context.scheduler),
        admission_timer_(context.scheduler) {}

  void set_source_awaited(Rank source, bool is_awaited);
  void set_any_source_awaited(bool is_awaited);
  // The offer lasts until the next fragment of `source`.
  void add_offer(Rank source);
  // The rank has requested the message of `source` while delivery is paused.
  void add_request(Rank source);
  // Call it when the push window has space, or the inbox has come to accept any source.
  void resume_sources();
  // Returns false if no Await record can have caused a further overdraft fragment.
  bool take_overdraft_permit();
  // The last fragment of a message ends the receives that it matches.
  void handle_fragment(const MessageRecord& record);
  void end_sources(const IndexSet& sources);

 private:
  void choose_next_source();
  void set_chosen_sources(const IndexSet& sources);
  void schedule_admission();
  void admit_next_source();
  void add_overdraft_permits(uint32_t count);
  // Sends an Await record if the state of `source` differs from the last one.
  void update_await(Rank source);

  JobContext& context_;
  Rank rank_;
  std::function<InboxState()> get_inbox_state_;
  std::set<Rank> named_sources_;
  IndexSet offering_sources_;
  IndexSet chosen_sources_;  // for the receive from any rank
  Rank next_chosen_source_ = 0;
  bool is_any_source_awaited_ = false;
  Timer stall_timer_;
  std::deque<Rank> admitted_sources_;  // oldest first
  IndexSet requested_sources_;         // offering or admitted, and without a fragment since
  Rank next_admitted_source_ = 0;
  Timer admission_timer_;
  std::set<Rank> suspended_sources_;
  std::set<Rank> notified_sources_;  // their last Await record was positive
  uint32_t overdraft_permit_count_ = 0;
};

}  // namespace banyan::messaging

// The receiving side of one local rank.
//
// A fragment keeps its eager or granted credit until it is pushed to the rank, so a rank that does
// not read stops its senders. While delivery is paused that credit may be exhausted by other
// sources; a requested message then arrives outside any credit, by one Pull at a time.
//
// For a request from any source, the inbox chooses the sources with queued fragments or a partial
// message in turn. It serves one until its message is complete, which bounds the rank's partial
// messages, or until it stalls. Messages that are complete in the inbox do not wait for the chosen
// source.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/messaging/awaited_sources.hpp"
#include "core/messaging/budgets.hpp"
#include "core/messaging/fragment_backlog.hpp"
#include "core/messaging/grant_pool.hpp"
#include "core/messaging/message_listener.hpp"

namespace banyan::messaging {

class Inbox {
 public:
  Inbox(JobContext& context, Rank rank, uint32_t node_rank_count)
      : context_(context),
        rank_(rank),
        window_(get_push_window(node_rank_count, context.fragment_size)),
        grant_pool_(context, rank, get_grant_window(node_rank_count, context.fragment_size)),
        awaited_sources_(context, rank, [this] { return get_state(); }),
        stall_timer_(context.scheduler) {}

  GrantPool& get_grant_pool() { return grant_pool_; }

  // The rank's calls, as in Messenger.
  void set_listener(MessageListener* listener);
  void report_consumed(uint32_t cost);
  void set_paused(bool is_paused);
  void watch_source(Rank source);
  void request_message(Rank source, bool allows_read_ahead);
  void withdraw_request(Rank source);
  void request_any_message(bool allows_read_ahead);
  void set_source_awaited(Rank source, bool is_awaited);
  void set_any_source_awaited(bool is_awaited);

  void handle_fragment(NodeIndex origin, const MessageRecord& record, ByteSpan data);
  void handle_pull_end(Rank source);
  void handle_pull_ready(Rank source);
  void handle_overdraft_ready(NodeIndex origin, Rank source);
  void handle_offer(NodeIndex origin, Rank source);
  // These ranks have exited or died.
  void end_sources(const IndexSet& sources);
  // Returns the eager credit of the queued fragments. Call it before destruction.
  void discard_fragments();

 private:
  bool can_push() const { return listener_ != nullptr && pushed_cost_ < window_; }
  AwaitedSources::InboxState get_state() const {
    return {.can_push = can_push(), .accepts_any_source = !is_paused_ || is_any_source_requested_};
  }
  void queue_fragment(const MessageRecord& record, ByteSpan data);
  void push_fragment(const MessageRecord& record, ByteSpan data);
  void push_chunk(const FragmentBacklog::Chunk& chunk);
  void release_credit(const MessageRecord& record);
  void report_end_if_drained(Rank source);
  void cancel_request(Rank source);
  void push_queued_fragments();
  void serve_requests();
  void choose_source();
  void release_chosen_source();
  // The next fragment of `source`, which is requested or chosen, is not in fragments_.
  void await_fragment(Rank source);
  void send_pull();
  void push_delivered_message();

  JobContext& context_;
  Rank rank_;
  uint32_t window_;
  GrantPool grant_pool_;
  MessageListener* listener_ = nullptr;
  uint32_t pushed_cost_ = 0;
  bool is_paused_ = false;
  FragmentBacklog fragments_;
  std::map<Rank, uint32_t> message_counts_;  // last fragments in fragments_, by source; never 0
  AwaitedSources awaited_sources_;
  IndexSet watched_sources_;
  IndexSet reported_sources_;  // on_source_ended has run

  std::set<Rank> requested_sources_;
  bool is_any_source_requested_ = false;
  std::set<Rank>
      partial_sources_;  // with a partly pushed message, and no stall since its last part
  std::optional<Rank> chosen_source_;
  Timer stall_timer_;  // pending while chosen_source_ has no fragment
  // Requested or chosen sources whose next fragment may be in fragments_, or at the source.
  std::set<Rank> sources_to_check_;
  std::set<Rank> sources_to_pull_;
  bool allows_read_ahead_ = false;     // of the latest request
  std::optional<Rank> pulled_source_;  // of the one unanswered Pull
  // The positions of the round-robin choices.
  Rank next_chosen_source_ = 0;
  Rank next_checked_source_ = 0;
  Rank next_pulled_source_ = 0;
  Rank next_delivered_source_ = 0;
};

}  // namespace banyan::messaging

// The receiving side of one local rank.
//
// A fragment keeps its eager or granted credit until it is pushed to the rank, so a rank that does
// not read stops its senders. While delivery is paused that credit may be exhausted by other
// sources; a requested message then arrives outside any credit, by one Pull at a time.
#pragma once

#include <optional>
#include <set>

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
        grant_pool_(context, rank, get_grant_window(node_rank_count, context.fragment_size)) {}

  GrantPool& get_grant_pool() { return grant_pool_; }

  // The rank's calls, as in Messenger.
  void set_listener(MessageListener* listener);
  void report_consumed(uint32_t cost);
  void set_paused(bool is_paused);
  void watch_source(Rank source);
  void request_message(Rank source, bool allows_read_ahead);

  void handle_fragment(NodeIndex origin, const Record& record, ByteSpan data);
  void handle_pull_end(Rank source);
  void handle_pull_ready(Rank source);
  // These ranks have exited or died.
  void end_sources(IndexRange sources);
  // Returns the eager credit of the queued fragments. Call it before destruction.
  void discard_fragments();

 private:
  bool can_push() const { return listener_ != nullptr && pushed_cost_ < window_; }
  void push_fragment(const Record& record, ByteSpan data);
  void push_chunk(const FragmentBacklog::Chunk& chunk);
  void release_credit(const Record& record);
  void report_end_if_drained(Rank source);
  void cancel_request(Rank source);
  void push_queued_fragments();
  void serve_requests();

  JobContext& context_;
  Rank rank_;
  uint32_t window_;
  GrantPool grant_pool_;
  MessageListener* listener_ = nullptr;
  uint32_t pushed_cost_ = 0;
  bool is_paused_ = false;
  FragmentBacklog fragments_;
  IndexSet watched_sources_;
  IndexSet reported_sources_;  // on_source_ended has run

  std::set<Rank> requested_sources_;
  // Subsets of requested_sources_ whose next fragment may be in fragments_, or at the source.
  std::set<Rank> sources_to_check_;
  std::set<Rank> sources_to_pull_;
  bool allows_read_ahead_ = false;     // of the latest request
  std::optional<Rank> pulled_source_;  // of the one unanswered Pull
};

}  // namespace banyan::messaging

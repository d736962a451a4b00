// One job's messages on one node: its outbox, its inboxes, and the ends of ranks.
//
// A normal end is not broadcast. The rank's node sends an Exited record to each node that watches
// the rank or sends to it. A death is acted on only when the root announces it, so a rank that sees
// a send or receive fail on a death also finds that rank in the dead set.
#pragma once

#include <map>

#include "core/messaging/inbox.hpp"
#include "core/messaging/outbox.hpp"

namespace banyan::messaging {

class JobEndpoint {
 public:
  // node_rank_count is the result of get_sizing_rank_count.
  JobEndpoint(JobContext context, uint32_t node_rank_count);
  JobEndpoint(const JobEndpoint&) = delete;
  JobEndpoint& operator=(const JobEndpoint&) = delete;

  Outbox& get_outbox() { return outbox_; }
  // Returns nullptr unless `rank` is local and has not ended.
  Inbox* find_inbox(Rank rank);
  // Returns the inbox of `rank`, or nullptr if there is none or `source` is not a rank.
  Inbox* watch_source(Rank rank, Rank source);

  void handle_record(NodeIndex origin, const MessageRecord& record, ByteSpan data);
  void end_local_rank(Rank rank);
  // JobContext::has_ended has become true for these ranks.
  void end_peers(const IndexSet& ranks);
  void remove_nodes(const IndexSet& dead_nodes);
  void discard_fragments();

 private:
  void handle_inbox_record(NodeIndex origin, const MessageRecord& record, ByteSpan data);
  void handle_watch(NodeIndex origin, Rank source);
  void report_exit(NodeIndex node, Rank ended_rank) const;

  JobContext context_;
  uint32_t node_rank_count_;
  Outbox outbox_;
  std::map<Rank, Inbox> inboxes_;
  IndexSet watched_sources_;                 // for which this node has sent a Watch
  std::map<Rank, IndexSet> watching_nodes_;  // by local rank
};

}  // namespace banyan::messaging

// Ordered messages between ranks. A rank needs no round trip to its daemon to send or receive.
// Between the daemons, in records that NodeStreams delivers exactly once:
//
//   source -> destination   EagerFragment     at once, within the two nodes' allowance
//   source -> destination   Demand            otherwise; the fragment waits in the Outbox
//   destination -> source   Grant or Pull     the Inbox has room, or its rank needs this source
//   source -> destination   GrantedFragment or PulledFragment
//   destination -> source   Delivered         the send has succeeded, and its window reopens
//
// Sending: the library writes fragments within its SendWindow, and SendOutcomes reopen the window.
//
// Receiving: the daemon pushes fragments under a window. Inside every blocking call the library
// moves them to its own memory (the backlog), reassembles them and reports their cost as consumed.
// At kRankBacklogLimit it pauses delivery; it still reads and reports, but gets only the messages
// that it requests. A receive that finds no complete message
//   - watches its source, once per source: only on_source_ended means "gone and drained";
//   - requests a message, if delivery is or becomes paused, and withdraws the request at a timeout;
//   - awaits its source, once it has been blocked for a while.
// A paused library without any complete message requests one from any source.
#pragma once

#include <memory>

#include "core/job/job_table.hpp"
#include "core/mesh/mesh.hpp"
#include "core/messaging/message_listener.hpp"

namespace banyan {

// Runs on every node, and unused on the root. `rank` is a local rank. Calls for a
// rank that is not attached, has ended or whose job was removed are ignored.
class Messenger {
 public:
  Messenger(Mesh& mesh, JobTable& job_table);
  ~Messenger();

  // Messages that arrived earlier are pushed now. `listener` is used until detach_rank, the end of
  // the rank or the removal of the job.
  SendWindow attach_rank(JobId job_id, Rank rank, MessageListener& listener);
  void detach_rank(JobId job_id, Rank rank);

  // Copies `data`, unless `buffer` holds it.
  // Returns false if the rank violated the protocol: an invalid destination, size or
  // offset, or a full window. Fragments that are still queued when `rank` ends are dropped.
  [[nodiscard]] bool send_fragment(JobId job_id, Rank rank, const FragmentHeader& header,
                                   ByteSpan data, FragmentBuffer buffer = nullptr);
  // Transmits now what would otherwise wait for the events that are already ready.
  void flush_sends();

  // The library has read fragments of this total cost since its last report. It must report once
  // that reaches SendWindow::fragment_size, and need not report less.
  void report_consumed(JobId job_id, Rank rank, uint32_t cost);
  void set_delivery_paused(JobId job_id, Rank rank, bool is_paused);
  // Asks for one on_source_ended when `source` has finalized, exited or died.
  void watch_source(JobId job_id, Rank rank, Rank source);
  // Watches `source`, and exempts it from the pause until the last fragment of a message from it
  // has been pushed. Requests do not accumulate. With allows_read_ahead, up to one receive window
  // of later fragments from `source` and the next ranks of its node may follow.
  void request_message(JobId job_id, Rank rank, Rank source, bool allows_read_ahead = false);
  // Ends request_message, after at most one more Pull.
  void withdraw_request(JobId job_id, Rank rank, Rank source);
  // Exempts the sources from the pause in turn, until the last fragment of a message has been
  // pushed.
  void request_any_message(JobId job_id, Rank rank, bool allows_read_ahead);

  // Tells `source` by on_await_changed, so that it may use the overdraft of its SendWindow. The
  // state also ends when the last fragment of a message from `source` arrives. kAnySource
  // stands for the sources that have called offer_message, in turn.
  void set_source_awaited(JobId job_id, Rank rank, Rank source, bool is_awaited);
  // The window of `rank` has no space for its next fragment to `destination`. Returns false if that
  // is no rank, or if on_offer_completed has not followed the previous offer.
  [[nodiscard]] bool offer_message(JobId job_id, Rank rank, Rank destination);

  // Messages that were sent again because a node on their route died.
  uint64_t get_resent_message_count() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace banyan

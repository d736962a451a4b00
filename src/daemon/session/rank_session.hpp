// The daemon's side of rank_abi/rank.fbs for one rank.
//
// The rank is not trusted. The session is closed, which fails the rank's calls and affects no other
// rank, if it sends a malformed or misplaced request, exceeds its send window, or lets more output
// accumulate than flow control allows.
#pragma once

#include <asio/io_context.hpp>
#include <memory>

#include "core/fence/entry_queue.hpp"
#include "core/messaging/message_listener.hpp"
#include "daemon/ranks/rank_front_end.hpp"
#include "daemon/session/barrier_server.hpp"
#include "daemon/session/fetch_server.hpp"
#include "daemon/session/payload_slot_server.hpp"
#include "daemon/session/rank_session_outbox.hpp"
#include "daemon/session/refused_puts.hpp"
#include "daemon/session/result_page_server.hpp"
#include "daemon/session/send_ring_reader.hpp"
#include "net/local/frame_stream.hpp"
#include "wire/dispatcher.hpp"

namespace banyan {

struct Node;

class RankSession final : public std::enable_shared_from_this<RankSession>,
                          private MessageListener,
                          private BarrierServer::Participant {
 public:
  // What the sessions of a daemon share.
  struct Context {
    Context(asio::io_context& io_context, Node& node);

    asio::io_context& io_context;
    Node& node;
    Scheduler& scheduler;
    Dispatcher<RankSession&> dispatcher;
    flatbuffers::FlatBufferBuilder builder;
  };

  // fetch_server is null unless the job can stream.
  RankSession(Context& context, const Job& job, const ResultPageServer& results,
              BarrierServer& barriers, FetchServer* fetch_server, Rank rank)
      : context_(context),
        job_(job),
        results_(results),
        barriers_(barriers),
        rank_(rank),
        fetch_server_(fetch_server),
        local_rank_((job.local_ranks & IndexSet({0, rank})).size()) {}

  // Creates the sockets and adds the rank's ends to `inheritance`. Throws std::system_error.
  void open_sockets(RankInheritance& inheritance);
  // Likewise, for a process whose wrapper has closed the first ones. Returns false if another
  // process has the session.
  bool replace_sockets(RankInheritance& inheritance);
  void handle_written_requests();
  // Sends the outbox and the job's dead set after the current event.
  void schedule_flush();
  // Afterwards the session uses none of its constructor's arguments.
  void close_session();

 private:
  struct KeyedFetch {
    uint64_t request_id = 0;
    Rank owner = 0;
    std::string key;
  };

  void create_streams(RankInheritance& inheritance);
  void send_welcome();
  void handle_frame(const Frame& frame);
  void handle_request(const wire::rank::Initialize& request, ByteSpan payload);
  void handle_request(const wire::rank::Finalize& request, ByteSpan payload);
  void handle_request(const wire::rank::Abort& request, ByteSpan payload);
  void handle_request(const wire::rank::Put& request, ByteSpan payload);
  void handle_request(const wire::rank::Synchronize& request, ByteSpan payload);
  void handle_request(const wire::rank::Fence& request, ByteSpan payload);
  void handle_request(const wire::rank::Fetch& request, ByteSpan payload);
  void handle_request(const wire::rank::Prefetch& request, ByteSpan payload);
  void handle_request(const wire::rank::Send& request, ByteSpan payload);
  void handle_request(const wire::rank::AttachPayloadSlots& request, ByteSpan payload);
  void handle_request(const wire::rank::AttachRing& request, ByteSpan payload);
  void handle_request(const wire::rank::DrainRing& request, ByteSpan payload);
  void handle_request(const wire::rank::AttachBarrierPage& request, ByteSpan payload);
  void handle_request(const wire::rank::DrainBarrierPage& request, ByteSpan payload);
  void handle_request(const wire::rank::ReportConsumed& request, ByteSpan payload);
  void handle_request(const wire::rank::PauseDelivery& request, ByteSpan payload);
  void handle_request(const wire::rank::WatchSource& request, ByteSpan payload);
  void handle_request(const wire::rank::RequestMessage& request, ByteSpan payload);
  void handle_request(const wire::rank::RequestAnyMessage& request, ByteSpan payload);
  void handle_request(const wire::rank::WithdrawRequest& request, ByteSpan payload);
  void handle_request(const wire::rank::AwaitSource& request, ByteSpan payload);
  void handle_request(const wire::rank::OfferMessage& request, ByteSpan payload);
  void handle_request(const wire::rank::ResetProgress& request, ByteSpan payload);

  void on_fragment(const FragmentHeader& header, ByteSpan data) override;
  void on_backlog_changed(Rank source, bool has_message) override;
  void on_offer_completed() override;
  void on_await_changed(Rank destination, bool is_awaiting) override;
  void on_source_ended(Rank source) override;
  void on_send_outcome(const SendOutcome& outcome) override;
  void on_barrier_entered(uint64_t request_id) override;
  bool has_pending_request() const override { return pending_request_count_ > 0; }

  bool is_open() const { return session_stream_.has_value(); }
  bool is_valid_rank(Rank rank) const { return rank < job_.map.get_rank_count(); }
  bool has_stored_value(std::string_view key) const;
  void complete_fetch(uint64_t request_id, const RecordCopies& copies);
  // The result may be called after the session has been destroyed.
  CollectiveCompletion make_completion(uint64_t request_id, bool is_event = false);
  // `buffer` is as in Messenger::send_fragment.
  void submit_fragment(const FragmentHeader& header, ByteSpan data, bool is_tracked,
                       FragmentBuffer buffer = nullptr);
  void submit_slot(const FragmentHeader& header, const wire::rank::PayloadSlot& slot,
                   bool is_tracked);
  net::FrameStream& get_event_stream();
  void flush_outbox();
  void announce_results();

  Context& context_;
  const Job& job_;
  const ResultPageServer& results_;
  BarrierServer& barriers_;
  Rank rank_;
  FetchServer* fetch_server_;
  uint32_t local_rank_;
  pid_t pid_ = 0;               // of the process that sends Initialize
  IndexSet last_participants_;  // of a Fence request
  uint64_t sent_frame_count_ = 0;
  std::optional<net::FrameStream> session_stream_;
  std::optional<net::FrameStream> event_stream_;
  os::FileDescriptor unused_event_socket_;  // until event_stream_ exists
  int event_socket_ = -1;                   // owned by one of the two
  std::vector<Frame> early_events_;         // until is_claimed_, for replace_sockets
  RefusedPuts refused_puts_;
  std::optional<KeyedFetch> keyed_fetch_;
  SendWindow window_;
  std::shared_ptr<PayloadSlotServer> payload_slots_;  // shared with the queued fragments
  std::unique_ptr<SendRingReader> ring_reader_;
  RankSessionOutbox outbox_;
  Timer partial_message_timer_{context_.scheduler};
  size_t pending_request_count_ = 0;
  bool has_small_send_ = false;  // the last Send request of this event
  bool has_large_buffer_ = false;
  bool is_claimed_ = false;       // by a request or replace_sockets
  bool has_early_flush_ = false;  // the last flush has preceded the claim
  bool is_initialized_ = false;
  bool is_flush_scheduled_ = false;
};

}  // namespace banyan

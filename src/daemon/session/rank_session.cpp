#include "daemon/session/rank_session.hpp"

#include <fmt/format.h>

#include <asio/post.hpp>

#include "core/node.hpp"
#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"
#include "os/io/socket_buffer.hpp"
#include "os/io/system_error.hpp"
#include "rank_abi/rank_protocol.hpp"
#include "rank_abi/store_reader.hpp"
#include "wire/struct_span.hpp"

namespace banyan {
namespace {

// More than the receive window and the completions of all pending requests.
constexpr size_t kMaxOutboxBytes = size_t{32} << 20;
// Leaves as many for the gets of a rank's threads as its fences can take.
constexpr size_t kMaxPendingCompletionCount = 2 * kMaxPendingRequestCount;
constexpr Duration kPartialMessageDelay = std::chrono::milliseconds(5);

std::string make_inode_variable(const RankInheritance& inheritance) {
  std::string variable = kSessionInodeVariable;
  char separator = '=';
  for (const char* name : kDescriptorVariables) {
    const auto entry = std::ranges::find(inheritance.descriptors, name,
                                         &RankInheritance::Descriptor::variable_name);
    if (entry == inheritance.descriptors.end()) break;  // only the last one is optional
    variable += std::exchange(separator, ':');
    variable += std::to_string(os::get_inode_number(entry->descriptor->get()));
  }
  return variable;
}

}  // namespace

RankSession::Context::Context(asio::io_context& io_context, Node& node)
    : io_context(io_context), node(node), scheduler(node.mesh.get_scheduler()) {
  const auto add_handlers = [this]<typename... Requests>() {
    const auto handler = [](RankSession& session, const auto& request, const Frame& frame) {
      session.handle_request(request, frame.payload.get_span());
    };
    (dispatcher.add_handler<Requests>(handler), ...);
  };
  namespace rank = wire::rank;
  add_handlers.operator()<
      rank::Initialize, rank::Finalize, rank::Abort, rank::Put, rank::Synchronize, rank::Fence,
      rank::Fetch, rank::Prefetch, rank::Send, rank::AttachPayloadSlots, rank::AttachRing,
      rank::DrainRing, rank::AttachBarrierPage, rank::DrainBarrierPage, rank::ReportConsumed,
      rank::PauseDelivery, rank::WatchSource, rank::RequestMessage, rank::RequestAnyMessage,
      rank::WithdrawRequest, rank::AwaitSource, rank::OfferMessage, rank::ResetProgress>();
}

void RankSession::open_sockets(RankInheritance& inheritance) {
  create_streams(inheritance);
  inheritance.environment.push_back(make_inode_variable(inheritance));
  window_ = context_.node.messenger.attach_rank(job_.id, rank_, *this);
  send_welcome();
}

bool RankSession::replace_sockets(RankInheritance& inheritance) {
  handle_written_requests();
  if (!is_open() || is_claimed_) return false;
  create_streams(inheritance);
  is_claimed_ = true;
  send_welcome();
  for (Frame& frame : std::exchange(early_events_, {})) {
    get_event_stream().send_frame(std::move(frame));
  }
  schedule_flush();
  return true;
}

void RankSession::create_streams(RankInheritance& inheritance) {
  auto session_socket = inheritance.add_socket(kSessionSocketVariable);
  auto event_socket = inheritance.add_socket(kEventSocketVariable);

  net::FrameStream::Callbacks callbacks{
      .on_frame = [this](const Frame& frame) { handle_frame(frame); },
      .on_closed =
          [this] {
            if (ring_reader_) ring_reader_->drain_ring();
            if (is_claimed_) close_session();
          },
      .on_drained = [this] { flush_outbox(); },
      .on_frames_handled =
          [this] {
            // The rank may be waiting for an answer. A burst would have used the ring.
            if (std::exchange(has_small_send_, false)) context_.node.messenger.flush_sends();
          },
      .on_first_sender =
          [this](pid_t pid) {
            pid_ = pid;
            is_claimed_ = true;
            early_events_ = {};
            if (has_early_flush_) schedule_flush();
          }};
  session_stream_.emplace(context_.io_context, std::move(session_socket), std::move(callbacks));
  event_stream_.reset();
  event_socket_ = event_socket.get();
  unused_event_socket_ = std::move(event_socket);
}

void RankSession::send_welcome() {
  session_stream_->send_frame(make_frame(
      context_.builder, wire::rank::CreateWelcomeDirect(
                            context_.builder, rank_, &job_.map.get_blocks(), window_.total_cost,
                            window_.destination_cost, window_.fragment_size,
                            kMinRankProtocolVersion, kRankProtocolVersion)));
}

// Most ranks never get an event.
net::FrameStream& RankSession::get_event_stream() {
  if (!event_stream_) {
    event_stream_.emplace(context_.io_context, std::move(unused_event_socket_),
                          net::FrameStream::Callbacks{.on_drained = [this] { flush_outbox(); }});
    event_stream_->set_reading_paused(true);
  }
  return *event_stream_;
}

void RankSession::handle_written_requests() {
  if (is_open()) session_stream_->read_available();
  if (ring_reader_) ring_reader_->drain_ring();
}

void RankSession::close_session() {
  if (!is_open()) return;
  if (ring_reader_) ring_reader_->close_ring();
  barriers_.detach_slot(local_rank_);
  session_stream_.reset();
  event_stream_.reset();
  unused_event_socket_.reset();
  context_.node.messenger.detach_rank(job_.id, rank_);
  outbox_ = {};
  early_events_ = {};
  payload_slots_.reset();
  partial_message_timer_.cancel();
}

void RankSession::handle_frame(const Frame& frame) {
  const auto self = shared_from_this();  // a fence may poll the ranks, and so detach this one
  barriers_.drain_slot(local_rank_);
  if (ring_reader_) ring_reader_->drain_ring();
  if (!is_open()) return;
  const bool is_in_order = is_initialized_ != (frame.type == kFrameType<wire::rank::Initialize>);
  if (!is_in_order || !context_.dispatcher.dispatch_frame(*this, frame)) close_session();
}

void RankSession::handle_request(const wire::rank::Initialize& request, ByteSpan /*payload*/) {
  const uint32_t version = request.protocol_version();
  if (version < kMinRankProtocolVersion || version > kRankProtocolVersion) {
    context_.node.job_runner.abort_job(
        job_.id, kLaunchFailureStatus,
        fmt::format(
            "the program's libbanyan has protocol version {}, but banyan {} supports versions "
            "{} to {}; load the libbanyan.so of this release",
            version, BANYAN_VERSION, kMinRankProtocolVersion, kRankProtocolVersion));
    close_session();
    return;
  }
  is_initialized_ = true;
  context_.node.fence.require_tables(job_.id);
  if (version < kFlagChangeProtocolVersion) outbox_.disable_flag_changes();
  if (JobStore* store = context_.node.store.find_job_store(job_.id); store != nullptr) {
    if (version < kSparseDirectoryProtocolVersion) store->retire_sparse_directory();
    if (version < kStoreBypassProtocolVersion) store->disable_bypass();
  }
  context_.node.job_runner.set_session_pid(job_.id, rank_, RankInterface::kLibbanyan, pid_);
  context_.node.job_runner.on_rank_initialized(job_.id, rank_, RankInterface::kLibbanyan);
}

void RankSession::handle_request(const wire::rank::Finalize& /*request*/, ByteSpan /*payload*/) {
  close_session();
  context_.node.job_runner.on_rank_finalized(job_.id, rank_, RankInterface::kLibbanyan);
}

void RankSession::handle_request(const wire::rank::Abort& request, ByteSpan /*payload*/) {
  const std::string message(request.message()->string_view().substr(0, kMaxAbortMessageSize));
  context_.node.job_runner.on_rank_aborted(job_.id, rank_, std::max<int>(request.exit_code(), 1),
                                           message);
  close_session();
}

void RankSession::handle_request(const wire::rank::Put& request, ByteSpan payload) {
  if (request.key()->size() > kMaxKeySize || payload.size() > kMaxValueSize) {
    close_session();
    return;
  }
  // If the store is full, the rank's next fence fails, and until then its gets of this key.
  const std::string_view key = request.key()->string_view();
  if (context_.node.store.put_value(job_.id, rank_, key, payload) == Status::kOk) {
    refused_puts_.record_accepted_put(key);
  } else {
    refused_puts_.record_refused_put(key, has_stored_value(key));
  }
}

bool RankSession::has_stored_value(std::string_view key) const {
  const StoreReader reader(context_.node.store.get_segment(job_.id)->get_memory().data(), rank_);
  return reader.find_value(rank_, key).data != nullptr;
}

void RankSession::handle_request(const wire::rank::Synchronize& request, ByteSpan /*payload*/) {
  const uint64_t first_number = request.first_put_number();
  const std::string_view key = flatbuffers::GetStringView(request.key());
  const bool has_refused_put =
      first_number > 0 &&
      (request.key() == nullptr
           ? refused_puts_.has_put(first_number)
           : refused_puts_.may_have_key(key, has_stored_value(key), first_number));
  make_completion(request.request_id())(has_refused_put ? Status::kLimitExceeded : Status::kOk, {},
                                        {});
}

void RankSession::handle_request(const wire::rank::Fence& request, ByteSpan payload) {
  last_participants_ = IndexSet::from_wire(as_span(*request.participants()));
  barriers_.schedule_drain();  // the countdown may include this rank
  context_.node.fence.enter_collective(
      job_.id, rank_, last_participants_,
      request.call() != nullptr ? *request.call() : wire::CollectiveCall{}, payload,
      make_completion(request.request_id(), request.is_nonblocking()));
}

void RankSession::handle_request(const wire::rank::AttachBarrierPage& /*request*/,
                                 ByteSpan /*payload*/) {
  // After a failure the rank finds no descriptor, and keeps sending Fence requests.
  os::send_descriptor(os::receive_descriptor(event_socket_).get(),
                      barriers_.attach_slot(local_rank_, *this));
}

void RankSession::handle_request(const wire::rank::DrainBarrierPage& /*request*/,
                                 ByteSpan /*payload*/) {
  barriers_.schedule_drain();
}

void RankSession::on_barrier_entered(uint64_t request_id) {
  const auto self = shared_from_this();  // as in handle_frame
  ++pending_request_count_;
  context_.node.fence.enter_collective(
      job_.id, rank_, last_participants_, {}, {},
      [weak_self = weak_from_this(), request_id](Status status, const IndexSet& lost_ranks,
                                                 ByteSpan /*result*/) {
        const auto session = weak_self.lock();
        if (!session || !session->is_open()) return;
        --session->pending_request_count_;
        if (status != Status::kOk) session->make_completion(request_id)(status, lost_ranks, {});
        session->barriers_.record_outcome(session->local_rank_, status == Status::kOk);
        session->schedule_flush();
      });
}

void RankSession::handle_request(const wire::rank::Fetch& request, ByteSpan /*payload*/) {
  if (fetch_server_ == nullptr) {
    close_session();  // no rank of this job is ever stale
    return;
  }
  if (pending_request_count_ >= kMaxPendingCompletionCount) {
    make_completion(request.request_id())(Status::kLimitExceeded, {}, {});
    return;
  }
  const uint64_t request_id = request.request_id();
  if (request.key() != nullptr) {
    if (keyed_fetch_ || outbox_.has_bypass_reply() || request_id == 0) {
      close_session();
      return;
    }
    keyed_fetch_ = {request_id, request.owner(), request.key()->str()};
  }
  ++pending_request_count_;
  fetch_server_->fetch_rank(rank_, request.owner(),
                            [weak_self = weak_from_this(), request_id](const RecordCopies& copies) {
                              if (const auto self = weak_self.lock()) {
                                self->complete_fetch(request_id, copies);
                              }
                            });
}

void RankSession::complete_fetch(uint64_t request_id, const RecordCopies& copies) {
  --pending_request_count_;
  const std::optional<KeyedFetch> fetch = keyed_fetch_ && keyed_fetch_->request_id == request_id
                                              ? std::exchange(keyed_fetch_, std::nullopt)
                                              : std::nullopt;
  if (!is_open()) return;
  const auto is_put_dropped = [&](const KeyedFetch& request) {
    const StoreReader reader(context_.node.store.get_segment(job_.id)->get_memory().data(), rank_);
    return copies.is_put_dropped(reader, request.owner, request.key);
  };
  if (copies.empty() || !fetch || is_put_dropped(*fetch)) {
    const Status status = copies.empty() ? Status::kOk : Status::kLimitExceeded;
    outbox_.add_completion({.request_id = request_id, .status = static_cast<uint8_t>(status)},
                           /*is_event=*/false);
  } else {
    const store_layout::Record* record = copies.find_record(fetch->owner, fetch->key);
    outbox_.add_bypass_reply(request_id, Bytes::copy_from({reinterpret_cast<const uint8_t*>(record),
                                                           record ? record->get_size() : 0}));
  }
  schedule_flush();
}

void RankSession::handle_request(const wire::rank::Prefetch& request, ByteSpan /*payload*/) {
  context_.node.fence.prefetch_ranks(job_.id, IndexSet::from_wire(as_span(*request.owners())));
}

void RankSession::handle_request(const wire::rank::Send& request, ByteSpan payload) {
  const wire::rank::Fragment& fragment = *request.fragment();
  has_small_send_ = request.slot() == nullptr && payload.size() <= SendRing::kMaxMessageSize;
  if (ring_reader_) ring_reader_->count_socket_fragment();
  const FragmentHeader header{fragment.peer(), fragment.tag(), fragment.message_size(),
                              fragment.offset(), request.is_awaited()};
  if (request.slot() == nullptr) {
    submit_fragment(header, payload, request.is_tracked());
  } else {
    submit_slot(header, *request.slot(), request.is_tracked());
  }
}

void RankSession::submit_slot(const FragmentHeader& header, const wire::rank::PayloadSlot& slot,
                              bool is_tracked) {
  const FragmentBuffer buffer =
      payload_slots_ ? payload_slots_->borrow_slot(slot.index()) : nullptr;
  if (!buffer || slot.size() > PayloadSlots::kSlotSize) {
    close_session();
    return;
  }
  submit_fragment(header, {buffer.get(), slot.size()}, is_tracked, buffer);
}

void RankSession::submit_fragment(const FragmentHeader& header, ByteSpan data, bool is_tracked,
                                  FragmentBuffer buffer) {
  if (!is_valid_rank(header.peer)) {
    close_session();
    return;
  }
  if (header.offset == 0) outbox_.record_send(header.peer, is_tracked);
  if (!context_.node.messenger.send_fragment(job_.id, rank_, header, data, std::move(buffer))) {
    close_session();
  }
  if (outbox_.has_send_progress()) schedule_flush();
}

void RankSession::handle_request(const wire::rank::AttachPayloadSlots& /*request*/,
                                 ByteSpan /*payload*/) {
  if (payload_slots_) {
    close_session();
    return;
  }
  payload_slots_ =
      PayloadSlotServer::attach_slots(os::receive_descriptor(event_socket_).get(), window_);
  if (payload_slots_) outbox_.set_payload_slots(payload_slots_->get_slots());
}

void RankSession::handle_request(const wire::rank::AttachRing& /*request*/, ByteSpan /*payload*/) {
  if (ring_reader_) {
    close_session();
    return;
  }
  SendRingReader::Callbacks callbacks{
      .on_message =
          [this](const SendRing::Entry& entry, ByteSpan data) {
            submit_fragment({entry.destination, entry.tag, entry.size, 0, entry.is_awaited != 0},
                            data, entry.is_tracked != 0);
          },
      .on_corrupt_ring = [this] { close_session(); }};
  ring_reader_ = std::make_unique<SendRingReader>(context_.scheduler, event_socket_,
                                                  SendRing::get_size(window_.total_cost),
                                                  std::move(callbacks));
}

void RankSession::handle_request(const wire::rank::DrainRing& /*request*/, ByteSpan /*payload*/) {
  if (ring_reader_) ring_reader_->start_polling();
}

void RankSession::handle_request(const wire::rank::ReportConsumed& request, ByteSpan /*payload*/) {
  context_.node.messenger.report_consumed(job_.id, rank_, request.cost());
}

void RankSession::handle_request(const wire::rank::PauseDelivery& request, ByteSpan /*payload*/) {
  context_.node.messenger.set_delivery_paused(job_.id, rank_, request.is_paused());
}

void RankSession::handle_request(const wire::rank::WatchSource& request, ByteSpan /*payload*/) {
  if (!is_valid_rank(request.source())) {
    close_session();
    return;
  }
  context_.node.messenger.watch_source(job_.id, rank_, request.source());
}

void RankSession::handle_request(const wire::rank::RequestMessage& request, ByteSpan /*payload*/) {
  if (!is_valid_rank(request.source())) {
    close_session();
    return;
  }
  context_.node.messenger.request_message(job_.id, rank_, request.source(),
                                          request.allows_read_ahead());
}

void RankSession::handle_request(const wire::rank::RequestAnyMessage& request,
                                 ByteSpan /*payload*/) {
  context_.node.messenger.request_any_message(job_.id, rank_, request.allows_read_ahead());
}

void RankSession::handle_request(const wire::rank::WithdrawRequest& request, ByteSpan /*payload*/) {
  context_.node.messenger.withdraw_request(job_.id, rank_, request.source());
}

void RankSession::handle_request(const wire::rank::AwaitSource& request, ByteSpan /*payload*/) {
  context_.node.messenger.set_source_awaited(job_.id, rank_, request.source(),
                                             request.is_awaited());
}

void RankSession::handle_request(const wire::rank::OfferMessage& request, ByteSpan /*payload*/) {
  if (ring_reader_) ring_reader_->count_socket_fragment();
  if (!context_.node.messenger.offer_message(job_.id, rank_, request.destination())) {
    close_session();
  }
}

void RankSession::handle_request(const wire::rank::ResetProgress& request, ByteSpan /*payload*/) {
  if (ring_reader_) ring_reader_->count_socket_fragment();
  if (!outbox_.reset_progress(request.destination())) close_session();
}

void RankSession::on_fragment(const FragmentHeader& header, ByteSpan data) {
  if (header.offset > 0 && !std::exchange(has_large_buffer_, true)) {
    os::enlarge_send_buffer(event_socket_);
  }
  outbox_.add_fragment(header, data);
  // The sender can learn of the delivery before the flush.
  if (header.offset + data.size() == header.message_size) announce_results();
  // A part of a message completes no receive, so several parts share one wake-up of the rank.
  if (header.offset + data.size() == header.message_size ||
      outbox_.get_byte_count() >= window_.destination_cost / 8) {
    schedule_flush();
  } else {
    partial_message_timer_.start_unless_pending(kPartialMessageDelay, [this] { schedule_flush(); });
  }
}

void RankSession::on_backlog_changed(Rank source, bool has_message) {
  outbox_.add_backlog_change(source, has_message);
  schedule_flush();
}

void RankSession::on_await_changed(Rank destination, bool is_awaiting) {
  outbox_.add_await_change(destination, is_awaiting);
  schedule_flush();
}

void RankSession::on_offer_completed() {
  outbox_.complete_offer();
  schedule_flush();
}

void RankSession::on_source_ended(Rank source) {
  outbox_.add_ended_source(source);
  schedule_flush();
}

void RankSession::on_send_outcome(const SendOutcome& outcome) {
  outbox_.add_send_outcome(outcome);
  schedule_flush();
}

CollectiveCompletion RankSession::make_completion(uint64_t request_id, bool is_event) {
  ++pending_request_count_;
  return [weak_self = weak_from_this(), request_id, is_event](
             Status status, const IndexSet& lost_ranks, ByteSpan result) {
    const auto self = weak_self.lock();
    if (!self) return;
    --self->pending_request_count_;
    self->outbox_.add_completion({.request_id = request_id,
                                  .status = static_cast<uint8_t>(status),
                                  .lost_ranks = lost_ranks.to_wire(),
                                  .result = {result.begin(), result.end()}},
                                 is_event);
    self->schedule_flush();
  };
}

void RankSession::announce_results() {
  if (is_open()) results_.get_slot(local_rank_).store_counts(outbox_.announce_results(job_));
}

void RankSession::schedule_flush() {
  if (!is_open() || std::exchange(is_flush_scheduled_, true)) return;
  asio::post(context_.io_context, [self = shared_from_this()] {
    self->is_flush_scheduled_ = false;
    self->flush_outbox();
  });
}

// Every result passes through here, so a daemon whose lease has expired reports none.
void RankSession::flush_outbox() {
  if (!is_open()) return;
  if (outbox_.get_byte_count() > kMaxOutboxBytes) {
    close_session();
    return;
  }
  context_.node.wait_for_lease();
  // A rank that waits on its event descriptor reads no Replies, so events never wait for them.
  const bool can_send_events = !event_stream_ || event_stream_->get_queued_bytes() == 0;
  // Until the claim, replace_sockets may discard the socket. Replies coalesce in the outbox.
  has_early_flush_ = !is_claimed_;
  const bool can_send_replies =
      can_send_events && is_claimed_ && session_stream_->get_queued_bytes() == 0;
  if (can_send_events) {
    while (auto frame = outbox_.take_events(context_.builder, job_)) {
      if (!is_claimed_) early_events_.push_back(*frame);
      get_event_stream().queue_frame(std::move(*frame));
      ++sent_frame_count_;
    }
  }
  while (auto frame = can_send_replies ? outbox_.take_replies(context_.builder) : std::nullopt) {
    session_stream_->queue_frame(std::move(*frame));
    ++sent_frame_count_;
  }
  announce_results();
  if (!can_send_events) return;
  if (event_stream_) event_stream_->write_frames();
  session_stream_->write_frames();
  barriers_.publish_results(local_rank_, sent_frame_count_, /*includes_outcome=*/can_send_replies);
}

}  // namespace banyan

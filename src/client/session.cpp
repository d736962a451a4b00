#include "client/session.hpp"

#include "core/fence/collective_call.hpp"
#include "rank_abi/rank_protocol.hpp"
#include "wire/struct_span.hpp"

namespace banyan::client {
namespace {

// Puts are written with the next request, or once they reach this size.
constexpr size_t kPutBatchBytes = size_t{64} << 10;
// Set in the requests of non-blocking fences, and in no request of a send.
constexpr uint64_t kFenceRequestBit = uint64_t{1} << 63;

bool is_fence_request(uint64_t request) { return (request & kFenceRequestBit) != 0; }

}  // namespace

Session::Session(Monitor& monitor, os::FileDescriptor session_socket,
                 os::FileDescriptor event_socket)
    : connection_(monitor, *this, std::move(session_socket), std::move(event_socket)),
      payload_slots_(connection_),
      sender_(connection_, payload_slots_, dead_ranks_),
      receiver_(connection_, dead_ranks_),
      barrier_(monitor, connection_) {}

Status Session::initialize() {
  if (!connection_.has_wake_event()) return Status::kLimitExceeded;
  connection_.queue_request(
      wire::rank::CreateInitialize(connection_.get_builder(), kRankProtocolVersion));
  return connection_.wait_until([&] { return job_map_.get_rank_count() > 0; });
}

Status Session::finalize() {
  sender_.cancel_blocked_sends();
  IndexSet failed_destinations;
  Status status = flush_messages({}, failed_destinations);
  if (status == Status::kOk && sender_.has_failed_request()) status = Status::kRanksLost;
  is_finalized_ = true;
  connection_.queue_request(wire::rank::CreateFinalize(connection_.get_builder()));
  if (connection_.flush_requests() != Status::kOk) status = Status::kDisconnected;
  connection_.disconnect();
  return status;
}

Status Session::abort_job(uint8_t exit_code, std::string_view message) {
  if (is_finalized_) return Status::kDisconnected;
  auto& builder = connection_.get_builder();
  connection_.queue_request(wire::rank::CreateAbort(
      builder, exit_code, builder.CreateString(message.data(), message.size())));
  return connection_.flush_requests();
}

banyan_job_info_t Session::get_job_info() const {
  const NodeIndex node = job_map_.get_node(rank_);
  const IndexSet local_ranks = job_map_.get_ranks(node);
  return {.rank = rank_,
          .rank_count = job_map_.get_rank_count(),
          .local_rank = (local_ranks & IndexSet({0, rank_})).size(),
          .local_rank_count = local_ranks.size(),
          .node_index = job_map_.get_job_node_index(node),
          .node_count = job_map_.get_all_nodes().size(),
          .job_map_hash = job_map_.get_hash()};
}

Status Session::put_value(std::string_view key, ByteSpan value) {
  if (!connection_.is_connected()) return Status::kDisconnected;
  if (!connection_.reserve_output(key.size() + value.size())) return Status::kLimitExceeded;
  auto& builder = connection_.get_builder();
  connection_.queue_request(
      wire::rank::CreatePut(builder, builder.CreateString(key.data(), key.size())), value);
  ++put_count_;
  return connection_.get_queued_bytes() < kPutBatchBytes ? Status::kOk
                                                         : connection_.flush_requests();
}

Status Session::synchronize_puts(std::string_view key) {
  if (stored_put_count_ == put_count_) return Status::kOk;
  const uint64_t preceding_put_count = put_count_;
  const Status status = check_refused_puts(std::nullopt);
  if (status == Status::kOk) stored_put_count_ = std::max(stored_put_count_, preceding_put_count);
  return status == Status::kLimitExceeded ? check_refused_puts(key) : status;
}

Status Session::check_refused_puts(std::optional<std::string_view> key) {
  const uint64_t request_id = ++last_request_id_;
  auto& builder = connection_.get_builder();
  connection_.queue_request(
      wire::rank::CreateSynchronize(builder, request_id, reported_put_count_ + 1,
                                    key ? builder.CreateString(key->data(), key->size()) : 0));
  return wait_for_completion(request_id).status;
}

Status Session::fetch_rank(Rank owner, std::optional<std::string_view> key,
                           std::optional<Bytes>& bypass_record) {
  const uint64_t request_id = ++last_request_id_;
  auto& builder = connection_.get_builder();
  connection_.queue_request(wire::rank::CreateFetch(
      builder, request_id, owner, key ? builder.CreateString(key->data(), key->size()) : 0));
  ++pending_fetch_count_;
  Completion completion = wait_for_completion(request_id);
  --pending_fetch_count_;
  bypass_record = std::move(completion.bypass_record);
  return completion.status;
}

Status Session::prefetch_ranks(const IndexSet& owners) {
  if (!connection_.is_connected()) return Status::kDisconnected;
  auto& builder = connection_.get_builder();
  connection_.queue_request(
      wire::rank::CreatePrefetch(builder, builder.CreateVectorOfStructs(owners.to_wire())));
  connection_.write_requests();  // if the socket is full, a later call writes this hint
  return connection_.is_connected() ? Status::kOk : Status::kDisconnected;
}

Status Session::queue_fence(uint64_t request_id, const IndexSet& participants,
                            const wire::CollectiveCall& call, const void* input) {
  if (!participants.contains(rank_)) return Status::kInvalidArgument;
  if (const Status status = validate_call(call, participants); status != Status::kOk) return status;
  if (!connection_.is_connected()) return Status::kDisconnected;
  if (pending_requests_.size() - pending_fetch_count_ + (is_in_repeated_barrier_ ? 1 : 0) >=
      kMaxPendingRequestCount) {
    return Status::kLimitExceeded;
  }
  if (participants != last_participants_) {
    last_participants_ = participants;
    is_last_set_repeatable_.reset();
  }
  auto& builder = connection_.get_builder();
  connection_.queue_request(
      wire::rank::CreateFence(builder, request_id,
                              builder.CreateVectorOfStructs(participants.to_wire()), &call,
                              is_fence_request(request_id)),
      {static_cast<const uint8_t*>(input), get_input_size(call, rank_)});
  return Status::kOk;
}

Status Session::run_collective(const IndexSet& participants, const wire::CollectiveCall& call,
                               const void* input, void* output, IndexSet& lost_ranks) {
  if (call.kind() == wire::CollectiveKind::Fence && prepare_repeated_barrier(participants)) {
    Completion completion = run_repeated_barrier();
    lost_ranks = std::move(completion.lost_ranks);
    return completion.status;
  }
  const uint64_t request_id = ++last_request_id_;
  const Status status = queue_fence(request_id, participants, call, input);
  if (status != Status::kOk) return status;
  const uint64_t preceding_put_count = put_count_;
  Completion completion = wait_for_completion(request_id);
  record_fence_report(completion.status, preceding_put_count);
  // A non-blocking fence may have yet to report a refused put.
  if (completion.status == Status::kOk && fence_put_counts_.empty()) {
    stored_put_count_ = std::max(stored_put_count_, preceding_put_count);
  }
  lost_ranks = std::move(completion.lost_ranks);
  if (completion.status != Status::kOk) return completion.status;
  if (completion.result.size() != get_result_size(call)) {
    connection_.disconnect();
    return Status::kDisconnected;
  }
  std::ranges::copy(completion.result, static_cast<uint8_t*>(output));
  return Status::kOk;
}

bool Session::prepare_repeated_barrier(const IndexSet& participants) {
  // An entry in the page could overtake a put or a fence on the socket.
  if (is_in_repeated_barrier_ || stored_put_count_ != put_count_ || !pending_requests_.empty() ||
      participants != last_participants_) {
    return false;
  }
  if (!is_last_set_repeatable_) {
    const IndexSet local_ranks = job_map_.get_ranks(job_map_.get_node(rank_));
    is_last_set_repeatable_ = local_ranks.size() > 1 && (local_ranks - participants).empty();
  }
  if (!*is_last_set_repeatable_) return false;
  if (barrier_.is_attached()) return true;
  const banyan_job_info_t info = get_job_info();
  return barrier_.attach_page(info.local_rank, info.local_rank_count);
}

Session::Completion Session::run_repeated_barrier() {
  is_in_repeated_barrier_ = true;
  sender_.end_burst();
  barrier_.enter_barrier();
  Completion completion{Status::kOk};
  while (!barrier_.has_succeeded()) {
    if (repeated_barrier_failure_ || !connection_.is_connected()) {
      completion =
          std::exchange(repeated_barrier_failure_, {}).value_or(Completion{Status::kDisconnected});
      break;
    }
    barrier_.wait_for_daemon();
  }
  is_in_repeated_barrier_ = false;
  return completion;
}

void Session::handle_disconnect() const {
  if (is_in_repeated_barrier_) barrier_.interrupt_wait();
}

Status Session::start_fence(const IndexSet& participants, banyan_request_t& request) {
  const uint64_t request_id = ++last_request_id_ | kFenceRequestBit;
  Status status = queue_fence(request_id, participants, {}, nullptr);
  if (status != Status::kOk) return status;
  pending_requests_.try_emplace(request_id);
  fence_put_counts_[request_id] = put_count_;
  status = connection_.flush_requests();
  if (status == Status::kOk) request = request_id;
  return status;
}

Status Session::wait_for_fence(banyan_request_t request, Deadline deadline, IndexSet& lost_ranks) {
  if (!is_fence_request(request)) return Status::kInvalidArgument;
  // Another thread may take the outcome meanwhile.
  const auto is_done = [&] {
    const auto entry = pending_requests_.find(request);
    return entry == pending_requests_.end() || entry->second.has_value();
  };
  const Status status = connection_.wait_until(is_done, deadline);
  if (status != Status::kOk) return status;
  const auto entry = pending_requests_.extract(request);
  if (!entry) return Status::kInvalidArgument;
  --unreported_fence_count_;
  record_fence_report(entry.mapped()->status, fence_put_counts_.extract(request).mapped());
  lost_ranks = std::move(entry.mapped()->lost_ranks);
  return entry.mapped()->status;
}

// Survivors may pass through different sets, if they had entered different numbers of failed
// fences. They still meet: a set with a lost rank fails without waiting, and no live rank is
// removed.
Status Session::shrink_set(IndexSet& ranks) {
  const wire::CollectiveCall call(0, 0, wire::CollectiveKind::Shrink, {}, {});
  Status status = Status::kRanksLost;
  while (status == Status::kRanksLost) {
    IndexSet lost_ranks;
    status = run_collective(ranks, call, nullptr, nullptr, lost_ranks);
    ranks = ranks - lost_ranks;
  }
  return status;
}

Session::Completion Session::wait_for_completion(uint64_t request_id) {
  const auto request = pending_requests_.try_emplace(request_id).first;
  Completion completion{connection_.wait_until([&] { return request->second.has_value(); })};
  if (request->second) completion = std::move(*request->second);
  pending_requests_.erase(request);
  return completion;
}

void Session::record_fence_report(Status status, uint64_t preceding_put_count) {
  if (status != Status::kLimitExceeded) return;
  reported_put_count_ = std::max(reported_put_count_, preceding_put_count);
}

Status Session::send_message(Rank destination, uint32_t tag, ByteSpan data,
                             banyan_request_t* request, bool is_blocking) {
  if (!connection_.is_connected()) return Status::kDisconnected;
  if (dead_ranks_.contains(destination)) return Status::kRanksLost;
  return is_blocking ? sender_.send_message(destination, tag, data, request)
                     : sender_.start_send(destination, tag, data, *request);
}

Status Session::wait_for_request(banyan_request_t request, Deadline deadline) {
  IndexSet lost_ranks;
  return is_fence_request(request) ? wait_for_fence(request, deadline, lost_ranks)
                                   : sender_.wait_for_request(request, deadline);
}

Status Session::flush_messages(Deadline deadline, IndexSet& failed_destinations) {
  const Status status = sender_.wait_for_messages(deadline);
  if (status != Status::kOk) return status;
  failed_destinations = sender_.take_failed_destinations();
  return failed_destinations.empty() ? Status::kOk : Status::kRanksLost;
}

Status Session::receive_message(Rank source, Deadline deadline, banyan_message_t& message) {
  const bool is_any_source = source == BANYAN_ANY_RANK;
  const ResultCounts initial_counts = connection_.get_announced_counts();
  // A message that was delivered before the call precedes the report of a death.
  const auto can_report_death = [&] {
    return epoch_ > received_epoch_ && connection_.has_handled(initial_counts) &&
           !receiver_.has_message_in_daemon(source);
  };
  // The first fragment of a large message makes the event descriptor readable.
  const auto is_imminent = [&] {
    return receiver_.has_message_in_daemon(source) ||
           (connection_.has_event_descriptor() && receiver_.has_incoming_message(source));
  };
  const bool is_poll = deadline.has_passed();
  bool awaits_source = false;
  const auto is_done = [&] {
    if (receiver_.has_message(source)) return true;
    if (is_any_source ? can_report_death() : receiver_.has_ended(source)) return true;
    receiver_.prepare_receive(source, is_poll && !is_imminent());
    if (awaits_source) receiver_.set_source_awaited(source, true);
    return false;
  };
  if (!is_poll && !receiver_.has_message(source)) {
    AwaitDelay& delay = receiver_.get_await_delay(source);
    const Deadline await_time = delay.get_deadline();
    const int64_t start_ns = Deadline::get_time_ns();
    connection_.exchange_until(is_done, deadline.get_earlier(await_time));
    delay.add_blocked_time(Deadline::get_time_ns() - start_ns);
    awaits_source =
        !receiver_.has_message(source) && await_time.has_passed() && !deadline.has_passed();
    if (awaits_source) delay = {};
  }
  const Status status = connection_.wait_until(is_done, deadline, is_imminent);
  if (status == Status::kTimeout) receiver_.abandon_receive(source);
  if (status != Status::kOk) return status;
  if (receiver_.has_message(source)) {
    message = receiver_.take_message(source);
    return Status::kOk;
  }
  if (is_any_source) {
    received_epoch_ = read_epoch_ = epoch_;
    receiver_.end_any_source_wait();
  }
  return Status::kRanksLost;
}

Status Session::read_dead_ranks(IndexSet& dead_ranks, uint64_t& epoch) {
  const ResultCounts counts = connection_.get_announced_counts();
  connection_.poll_frames();
  connection_.wait_until([&] { return connection_.has_handled(counts); });
  if (!connection_.is_connected()) return Status::kDisconnected;
  dead_ranks = dead_ranks_;
  epoch = read_epoch_ = epoch_;
  return Status::kOk;
}

Status Session::wait_for_failure(uint64_t known_epoch, Deadline deadline) {
  return connection_.wait_until([&] { return epoch_ > known_epoch; }, deadline);
}

void Session::handle_welcome(const wire::rank::Welcome& welcome) {
  auto job_map = JobMap::from_blocks(as_span(*welcome.map()));
  // The daemon reports a mismatch, when it reads Initialize.
  const bool is_supported = welcome.min_protocol_version() <= kRankProtocolVersion &&
                            kRankProtocolVersion <= welcome.max_protocol_version();
  if (!is_supported || !job_map || welcome.own_rank() >= job_map->get_rank_count()) {
    connection_.disconnect();
    return;
  }
  job_map_ = std::move(*job_map);
  rank_ = welcome.own_rank();
  const uint32_t fragment_size = std::clamp(welcome.fragment_size(), 1U, kMaxFragmentSize);
  sender_.set_window(
      {welcome.total_window_cost(), welcome.destination_window_cost(), fragment_size});
  payload_slots_.set_window_cost(welcome.destination_window_cost());
  receiver_.set_fragment_size(fragment_size);
}

void Session::handle_completion(const wire::rank::Completion& completion) {
  if (completion.request_id() == barrier_.get_request_id()) {
    repeated_barrier_failure_ = {static_cast<Status>(completion.status()),
                                 IndexSet::from_wire(as_span(*completion.lost_ranks()))};
  }
  const auto request = pending_requests_.find(completion.request_id());
  if (request == pending_requests_.end() || request->second) return;
  const ByteSpan result = flatbuffers::make_span(completion.result());
  request->second = {static_cast<Status>(completion.status()),
                     IndexSet::from_wire(as_span(*completion.lost_ranks())),
                     {result.begin(), result.end()}};
  if (is_fence_request(request->first)) ++unreported_fence_count_;
}

void Session::handle_replies(const wire::rank::Replies& replies, const Bytes& payload) {
  if (const auto request = pending_requests_.find(replies.bypass_request_id());
      request != pending_requests_.end()) {
    request->second = {.status = Status::kOk, .bypass_record = payload};
  }
  for (const auto* completion : *replies.completions()) handle_completion(*completion);
  if (replies.is_offer_complete()) sender_.handle_offer_completion();
  if (replies.await_changes() != nullptr) {
    for (const auto* change : *replies.await_changes()) {
      sender_.handle_await_change(change->peer(), change->value());
    }
  }
  for (const auto* progress : *replies.send_progress()) sender_.handle_progress(*progress);
  for (const Rank source : *replies.ended_sources()) receiver_.handle_source_end(source);
}

void Session::handle_events(const wire::rank::Events& events, ByteSpan payload) {
  handle_fragments(events, payload);
  if (events.backlog_changes() != nullptr) {
    for (const auto* change : *events.backlog_changes()) {
      receiver_.handle_backlog_change(change->peer(), change->value());
    }
  }
  if (const auto* dead_set = events.dead_set()) {
    epoch_ = dead_set->epoch();
    dead_ranks_ = IndexSet::from_wire(as_span(*dead_set->ranks()));
    receiver_.discard_partial_messages();
  }
  for (const auto* progress : *events.send_progress()) sender_.handle_progress(*progress);
  if (events.dead_set() != nullptr) sender_.fail_unsent_messages();
  if (events.completions() != nullptr) {
    for (const auto* completion : *events.completions()) handle_completion(*completion);
  }
  receiver_.update_flow_control();
}

void Session::handle_fragments(const wire::rank::Events& events, ByteSpan payload) {
  if (events.slot() == nullptr) {
    payload_slots_.count_socket_payload(payload.size());
    receiver_.handle_fragments(events, payload);
  } else if (const auto shared_payload = payload_slots_.find_payload(*events.slot())) {
    receiver_.handle_fragments(events, *shared_payload);
    payload_slots_.release_slot(*events.slot());
  } else {
    connection_.disconnect();
  }
}

bool Session::has_events() const {
  return receiver_.has_message(BANYAN_ANY_RANK) ||
         receiver_.has_message_in_daemon(BANYAN_ANY_RANK) || sender_.has_unreported_outcome() ||
         unreported_fence_count_ > 0 || epoch_ > read_epoch_;
}

}  // namespace banyan::client

#include "support/simulated_message_rank.hpp"

#include <algorithm>
#include <random>
#include <stdexcept>

namespace banyan::test {
namespace {

void require_condition(bool condition, const char* violation) {
  if (!condition) throw std::logic_error(std::string("P3: ") + violation);
}

// A slice of one random buffer, chosen by the fragment's identity.
ByteSpan get_fragment_data(Rank source, Rank destination, const FragmentHeader& header,
                           uint32_t fragment_size) {
  constexpr uint32_t kStartCount = 65521;
  static const std::vector<uint8_t> random_bytes = [] {
    std::vector<uint8_t> bytes(kStartCount + kMaxFragmentSize);
    std::ranges::generate(bytes, std::mt19937());
    return bytes;
  }();
  const uint32_t start =
      (source * 7919 + destination * 104729 + header.tag + header.offset) % kStartCount;
  return ByteSpan(random_bytes)
      .subspan(start, std::min(fragment_size, header.message_size - header.offset));
}

}  // namespace

SimulatedMessageRank::SimulatedMessageRank(Scheduler& scheduler, Messenger& messenger, JobId job_id,
                                           Rank rank, size_t backlog_limit)
    : messenger_(messenger),
      job_id_(job_id),
      rank_(rank),
      backlog_limit_(backlog_limit),
      progress_timer_(scheduler) {
  window_ = messenger.attach_rank(job_id, rank, *this);
}

void SimulatedMessageRank::queue_send(Rank destination, uint32_t size) {
  sends_.push_back({destination, outgoing_[destination].submitted_count++, size, 0});
  schedule_progress();
}

void SimulatedMessageRank::queue_receive(Rank source) {
  receives_.push_back(source);
  schedule_progress();
}

void SimulatedMessageRank::set_sleeping(bool is_sleeping) {
  is_sleeping_ = is_sleeping;
  schedule_progress();
}

void SimulatedMessageRank::remove_backlog_limit() {
  backlog_limit_ = SIZE_MAX;
  schedule_progress();
}

void SimulatedMessageRank::on_fragment(const FragmentHeader& header, ByteSpan data) {
  Incoming& incoming = incoming_[header.peer];
  require_condition(!incoming.has_ended, "a fragment follows on_source_ended");
  require_condition(header.tag == incoming.complete_count && header.offset == incoming.next_offset,
                    "a fragment is missing, duplicated or out of order");
  const ByteSpan expected = get_fragment_data(header.peer, rank_, header, window_.fragment_size);
  require_condition(as_string_view(data) == as_string_view(expected), "a fragment has wrong data");
  const uint32_t cost = get_fragment_cost(data.size());
  unreported_cost_ += cost;
  backlog_cost_ += cost;
  peak_backlog_cost_ = std::max(peak_backlog_cost_, backlog_cost_);
  incoming.partial_cost += cost;
  incoming.next_offset += data.size();
  if (incoming.next_offset == header.message_size) {
    ++incoming.complete_count;
    incoming.next_offset = 0;
    incoming.is_requested = is_any_source_requested_ = false;
    incoming.unread_costs.push_back(std::exchange(incoming.partial_cost, 0));
  }
  schedule_progress();
}

void SimulatedMessageRank::on_backlog_changed(Rank source, bool has_message) {
  Incoming& incoming = incoming_[source];
  require_condition(!incoming.has_ended, "on_backlog_changed follows on_source_ended");
  require_condition(std::exchange(incoming.has_message_in_daemon, has_message) != has_message,
                    "the values of on_backlog_changed do not alternate");
}

void SimulatedMessageRank::on_source_ended(Rank source) {
  Incoming& incoming = incoming_[source];
  require_condition(incoming.is_watched && !incoming.has_ended,
                    "on_source_ended is repeated or its source is not watched");
  require_condition(!incoming.has_message_in_daemon, "on_source_ended precedes a message");
  incoming.has_ended = true;
  backlog_cost_ -= std::exchange(incoming.partial_cost, 0);
  schedule_progress();
}

void SimulatedMessageRank::on_send_outcome(const SendOutcome& outcome) {
  Outgoing& outgoing = outgoing_[outcome.destination];
  require_condition(!outgoing.is_lost || (outcome.is_lost && outcome.delivered_count == 0),
                    "a delivered send follows a failed one");
  require_condition(outcome.released_cost <= outgoing.pending_cost,
                    "released_cost exceeds the pending cost");
  outgoing.delivered_count += outcome.delivered_count;
  outgoing.is_lost = outcome.is_lost;
  outgoing.pending_cost -= outcome.released_cost;
  pending_cost_ -= outcome.released_cost;
  schedule_progress();
}

void SimulatedMessageRank::schedule_progress() {
  progress_timer_.start_unless_pending(Duration(100), [this] {
    if (is_sleeping_) return;
    advance_receives();
    advance_sends();
  });
}

void SimulatedMessageRank::advance_sends() {
  while (!has_written_all_sends() && pending_cost_ < window_.total_cost) {
    FragmentHeader& header = sends_[next_send_index_];
    Outgoing& outgoing = outgoing_[header.peer];
    if (outgoing.pending_cost >= window_.destination_cost) return;
    const ByteSpan data = get_fragment_data(rank_, header.peer, header, window_.fragment_size);
    outgoing.pending_cost += get_fragment_cost(data.size());
    pending_cost_ += get_fragment_cost(data.size());
    require_condition(messenger_.send_fragment(job_id_, rank_, header, data),
                      "send_fragment rejected a valid fragment");
    header.offset += data.size();
    if (header.offset == header.message_size) ++next_send_index_;
  }
}

bool SimulatedMessageRank::complete_receive(Rank source) {
  if (source == kAnySource) {
    const auto entry = std::ranges::find_if(
        incoming_, [](const auto& candidate) { return !candidate.second.unread_costs.empty(); });
    if (entry == incoming_.end()) return false;
    source = entry->first;
  }
  Incoming& incoming = incoming_[source];
  if (incoming.unread_costs.empty()) return incoming.has_ended;
  backlog_cost_ -= incoming.unread_costs.front();
  incoming.unread_costs.erase(incoming.unread_costs.begin());
  return true;
}

void SimulatedMessageRank::request_message(Rank source) {
  const bool allows_read_ahead = backlog_cost_ < kRankReadAheadLimit;
  if (source == kAnySource) {
    if (is_paused_ && !std::exchange(is_any_source_requested_, true)) {
      messenger_.request_any_message(job_id_, rank_, allows_read_ahead);
    }
    return;
  }
  Incoming& incoming = incoming_[source];
  if (!std::exchange(incoming.is_watched, true)) messenger_.watch_source(job_id_, rank_, source);
  if (is_paused_ && !std::exchange(incoming.is_requested, true)) {
    messenger_.request_message(job_id_, rank_, source, allows_read_ahead);
  }
}

void SimulatedMessageRank::advance_receives() {
  while (!has_finished_receives() && complete_receive(get_awaited_source())) ++next_receive_index_;
  if (is_paused_ != (backlog_cost_ >= (is_paused_ ? backlog_limit_ / 2 : backlog_limit_))) {
    is_paused_ = !is_paused_;
    messenger_.set_delivery_paused(job_id_, rank_, is_paused_);
  }
  if (!has_finished_receives()) request_message(get_awaited_source());
  if (unreported_cost_ >= window_.fragment_size) {
    messenger_.report_consumed(job_id_, rank_, std::exchange(unreported_cost_, 0));
  }
}

}  // namespace banyan::test

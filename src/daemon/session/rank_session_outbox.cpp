#include "daemon/session/rank_session_outbox.hpp"

namespace banyan {
namespace {

std::vector<flatbuffers::Offset<wire::rank::Completion>> take_completions(
    flatbuffers::FlatBufferBuilder& builder, std::vector<wire::rank::CompletionT>& completions) {
  std::vector<flatbuffers::Offset<wire::rank::Completion>> offsets;
  for (const auto& completion : std::exchange(completions, {})) {
    offsets.push_back(wire::rank::CreateCompletionDirect(
        builder, completion.request_id, completion.status, &completion.lost_ranks,
        completion.result.empty() ? nullptr : &completion.result));
  }
  return offsets;
}

std::vector<wire::rank::FlagChange> take_changes(std::map<Rank, bool>& changes) {
  std::vector<wire::rank::FlagChange> entries;
  for (const auto& [peer, value] : std::exchange(changes, {})) entries.emplace_back(peer, value);
  return entries;
}

}  // namespace

void RankSessionOutbox::record_send(Rank rank, bool is_tracked) {
  Destination& destination = destinations_[rank];
  if (destination.has_failed()) return;
  ++destination.sent_count;
  if (destination.is_lost) {
    mark_changed(rank, destination, /*has_outcome=*/true);
  } else if (is_tracked) {
    tracked_messages_.emplace(rank, destination.sent_count);
  }
}

bool RankSessionOutbox::reset_progress(Rank rank) {
  const auto entry = destinations_.extract(rank);
  return entry && !entry.mapped().is_changed &&
         entry.mapped().delivered_count == entry.mapped().sent_count;
}

void RankSessionOutbox::disable_flag_changes() {
  sends_flag_changes_ = false;
  backlog_changes_.clear();
  await_changes_.clear();
}

void RankSessionOutbox::add_send_outcome(const SendOutcome& outcome) {
  const Rank rank = outcome.destination;
  Destination& destination = destinations_[rank];
  if (destination.is_lost) return;
  destination.delivered_count += outcome.delivered_count;
  destination.released_cost += outcome.released_cost;
  destination.is_lost = outcome.is_lost;
  destination.has_failed_offer = outcome.has_failed_offer;

  const auto first = tracked_messages_.lower_bound({rank, 0});
  const auto end = tracked_messages_.upper_bound(
      {rank, destination.is_lost ? destination.sent_count : destination.delivered_count});
  mark_changed(rank, destination, first != end || destination.has_failed());
  tracked_messages_.erase(first, end);
}

void RankSessionOutbox::mark_changed(Rank rank, Destination& destination, bool has_outcome) {
  has_outcome_ |= has_outcome;
  if (!std::exchange(destination.is_changed, true)) changed_destinations_.push_back(rank);
}

void RankSessionOutbox::add_fragment(const FragmentHeader& header, ByteSpan data) {
  if (fragment_batches_.empty() || fragment_batches_.back().size + data.size() > kMaxFragmentSize) {
    fragment_batches_.emplace_back();
    if (payload_slots_ != nullptr && PayloadSlots::kMinPayloadSize <= data.size() &&
        data.size() <= PayloadSlots::kSlotSize) {
      fragment_batches_.back().slot_index =
          payload_slots_->acquire_slot(PayloadSlots::Direction::kToRank);
    }
  }
  FragmentBatch& batch = fragment_batches_.back();
  batch.fragments.emplace_back(header.peer, header.tag, header.message_size, header.offset,
                               data.size());
  if (batch.slot_index) {
    std::copy_n(data.data(), data.size(),
                payload_slots_->get_slot_data(*batch.slot_index) + batch.size);
  } else {
    batch.data.insert(batch.data.end(), data.begin(), data.end());
  }
  batch.size += data.size();
  event_bytes_ += sizeof(wire::rank::Fragment) + data.size();
}

void RankSessionOutbox::add_flag_change(FlagChanges& changes, Rank peer, bool value) const {
  // Two changes cancel each other.
  if (sends_flag_changes_ && changes.erase(peer) == 0) changes.emplace(peer, value);
}

void RankSessionOutbox::add_backlog_change(Rank source, bool has_message) {
  add_flag_change(backlog_changes_, source, has_message);
}

void RankSessionOutbox::add_await_change(Rank destination, bool is_awaiting) {
  add_flag_change(await_changes_, destination, is_awaiting);
}

void RankSessionOutbox::add_ended_source(Rank source) {
  ended_sources_.push_back(source);
  reply_bytes_ += sizeof source;
}

void RankSessionOutbox::add_completion(wire::rank::CompletionT completion, bool is_event) {
  (is_event ? event_bytes_ : reply_bytes_) +=
      sizeof completion + std::span(completion.lost_ranks).size_bytes() + completion.result.size();
  (is_event ? event_completions_ : reply_completions_).push_back(std::move(completion));
}

std::vector<wire::rank::SendProgress> RankSessionOutbox::take_progress() {
  std::vector<wire::rank::SendProgress> progress;
  for (const Rank rank : changed_destinations_) {
    Destination& destination = destinations_[rank];
    progress.emplace_back(destination.delivered_count, destination.released_cost, rank,
                          destination.has_failed());
    destination.is_changed = false;
  }
  changed_destinations_.clear();
  has_outcome_ = false;
  return progress;
}

bool RankSessionOutbox::has_events(const Job& job) const {
  return !fragment_batches_.empty() || has_outcome_ || !event_completions_.empty() ||
         !backlog_changes_.empty() || sent_epoch_ != job.dead_ranks_epoch ||
         announced_counts_.event_update_count > taken_counts_.event_update_count;
}

bool RankSessionOutbox::has_replies() const {
  return reply_bytes_ > 0 || has_bypass_reply() || is_offer_complete_ || !await_changes_.empty() ||
         (has_send_progress() && !has_outcome_) ||
         announced_counts_.reply_frame_count > taken_counts_.reply_frame_count;
}

ResultCounts RankSessionOutbox::announce_results(const Job& job) {
  announced_counts_ = {taken_counts_.event_update_count + (has_events(job) ? 1 : 0),
                       taken_counts_.reply_frame_count + (has_replies() ? 1 : 0)};
  return announced_counts_;
}

std::optional<Frame> RankSessionOutbox::take_events(flatbuffers::FlatBufferBuilder& builder,
                                                    const Job& job) {
  if (!has_events(job)) return std::nullopt;
  // Other events never overtake a fragment.
  if (fragment_batches_.size() > 1) return take_event_frame(builder, {});
  // This frame wakes the rank anyway, so it also carries the progress that is no event.
  EventState state{.progress = take_progress(),
                   .completions = take_completions(builder, event_completions_),
                   .backlog_changes = take_changes(backlog_changes_),
                   .update_count = ++taken_counts_.event_update_count};
  if (std::exchange(sent_epoch_, job.dead_ranks_epoch) != job.dead_ranks_epoch) {
    state.dead_set =
        wire::rank::CreateDeadSetDirect(builder, sent_epoch_, &job.encoded_failed_ranks);
  }
  event_bytes_ = 0;
  return take_event_frame(builder, state);
}

Frame RankSessionOutbox::take_event_frame(flatbuffers::FlatBufferBuilder& builder,
                                          const EventState& state) {
  FragmentBatch batch;
  if (!fragment_batches_.empty()) {
    batch = std::move(fragment_batches_.front());
    fragment_batches_.pop_front();
  }
  ++event_frame_count_;
  const wire::rank::PayloadSlot slot(batch.slot_index.value_or(0), batch.size);
  return make_frame(
      builder,
      CreateEventsDirect(builder, state.dead_set, &state.progress, &batch.fragments,
                         state.completions.empty() ? nullptr : &state.completions,
                         batch.slot_index ? &slot : nullptr,
                         state.backlog_changes.empty() ? nullptr : &state.backlog_changes,
                         state.update_count),
      Bytes::move_from(std::move(batch.data)));
}

std::optional<Frame> RankSessionOutbox::take_replies(flatbuffers::FlatBufferBuilder& builder) {
  if (!has_replies()) return std::nullopt;
  // A record of the largest size leaves little space in its frame.
  const bool takes_record = std::exchange(reply_bytes_, 0) == 0;
  ++taken_counts_.reply_frame_count;
  const auto progress = take_progress();
  const auto completions = take_completions(builder, reply_completions_);
  const auto ended_sources = std::exchange(ended_sources_, {});
  const auto await_changes = take_changes(await_changes_);
  return make_frame(
      builder,
      CreateRepliesDirect(builder, event_frame_count_, &completions, &progress, &ended_sources,
                          await_changes.empty() ? nullptr : &await_changes,
                          std::exchange(is_offer_complete_, false),
                          takes_record ? std::exchange(bypass_request_id_, 0) : 0),
      takes_record ? std::exchange(bypass_record_, {}) : Bytes());
}

}  // namespace banyan

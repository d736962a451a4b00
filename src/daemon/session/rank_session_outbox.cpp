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

void RankSessionOutbox::add_send_outcome(const SendOutcome& outcome) {
  const Rank rank = outcome.destination;
  Destination& destination = destinations_[rank];
  if (destination.is_lost) return;
  destination.delivered_count += outcome.delivered_count;
  destination.released_cost += outcome.released_cost;
  destination.is_lost = outcome.is_lost;

  const auto first = tracked_messages_.lower_bound({rank, 0});
  const auto end = tracked_messages_.upper_bound(
      {rank, destination.is_lost ? destination.sent_count : destination.delivered_count});
  mark_changed(rank, destination, first != end || destination.has_failed());
  tracked_messages_.erase(first, end);
}

void RankSessionOutbox::mark_changed(Rank rank, Destination& destination, bool has_outcome) {
  destination.has_outcome |= has_outcome;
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

void RankSessionOutbox::add_ended_source(Rank source) {
  ended_sources_.push_back(source);
  reply_bytes_ += sizeof source;
}

void RankSessionOutbox::add_completion(wire::rank::CompletionT completion, bool is_event) {
  (is_event ? event_bytes_ : reply_bytes_) +=
      sizeof completion + std::span(completion.lost_ranks).size_bytes() + completion.result.size();
  (is_event ? event_completions_ : reply_completions_).push_back(std::move(completion));
}

std::vector<wire::rank::SendProgress> RankSessionOutbox::take_progress(bool has_outcome) {
  std::vector<wire::rank::SendProgress> progress;
  std::erase_if(changed_destinations_, [&](Rank rank) {
    Destination& destination = destinations_[rank];
    if (destination.has_outcome != has_outcome) return false;
    progress.emplace_back(destination.delivered_count, destination.released_cost, rank,
                          destination.has_failed());
    destination.is_changed = destination.has_outcome = false;
    return true;
  });
  return progress;
}

std::optional<Frame> RankSessionOutbox::take_events(flatbuffers::FlatBufferBuilder& builder,
                                                    const Job& job) {
  // Other events never overtake a fragment.
  if (fragment_batches_.size() > 1) return take_event_frame(builder, {}, {}, {});
  auto progress = take_progress(/*has_outcome=*/true);
  flatbuffers::Offset<wire::rank::DeadSet> dead_set;
  if (std::exchange(sent_epoch_, job.dead_ranks_epoch) != job.dead_ranks_epoch) {
    const auto ranks = job.dead_ranks.to_wire();
    dead_set = wire::rank::CreateDeadSetDirect(builder, sent_epoch_, &ranks);
  } else if (progress.empty() && fragment_batches_.empty() && event_completions_.empty()) {
    return std::nullopt;
  }
  // This frame wakes the rank anyway, so it also carries what would need a Replies frame.
  std::ranges::copy(take_progress(/*has_outcome=*/false), std::back_inserter(progress));
  event_bytes_ = 0;
  return take_event_frame(builder, dead_set, progress,
                          take_completions(builder, event_completions_));
}

Frame RankSessionOutbox::take_event_frame(
    flatbuffers::FlatBufferBuilder& builder, flatbuffers::Offset<wire::rank::DeadSet> dead_set,
    const std::vector<wire::rank::SendProgress>& progress,
    const std::vector<flatbuffers::Offset<wire::rank::Completion>>& completions) {
  FragmentBatch batch;
  if (!fragment_batches_.empty()) {
    batch = std::move(fragment_batches_.front());
    fragment_batches_.pop_front();
  }
  ++event_frame_count_;
  const wire::rank::PayloadSlot slot(batch.slot_index.value_or(0), batch.size);
  return make_frame(builder,
                    CreateEventsDirect(builder, dead_set, &progress, &batch.fragments,
                                       completions.empty() ? nullptr : &completions,
                                       batch.slot_index ? &slot : nullptr),
                    Bytes::move_from(std::move(batch.data)));
}

std::optional<Frame> RankSessionOutbox::take_replies(flatbuffers::FlatBufferBuilder& builder) {
  const auto progress = take_progress(/*has_outcome=*/false);
  if (std::exchange(reply_bytes_, 0) == 0 && progress.empty()) return std::nullopt;
  const auto completions = take_completions(builder, reply_completions_);
  const auto ended_sources = std::exchange(ended_sources_, {});
  return make_frame(builder, CreateRepliesDirect(builder, event_frame_count_, &completions,
                                                 &progress, &ended_sources));
}

}  // namespace banyan

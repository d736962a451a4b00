// What a daemon has yet to tell one rank. It accumulates between writes, so the results of one
// event share a frame, and progress and dead sets coalesce while the rank does not read.
#pragma once

#include <list>
#include <map>
#include <optional>
#include <set>
#include <unordered_map>
#include <vector>

#include "core/job/job_table.hpp"
#include "rank_abi/message_types.hpp"
#include "rank_abi/payload_slots.hpp"
#include "rank_abi/rank_generated.h"
#include "rank_abi/result_page.hpp"
#include "wire/frame.hpp"

namespace banyan {

class RankSessionOutbox {
 public:
  // Later large fragments use `slots`, which outlives the outbox.
  void set_payload_slots(const PayloadSlots& slots) { payload_slots_ = &slots; }
  // Call for the first fragment of each message, before the messenger sees it.
  void record_send(Rank rank, bool is_tracked);
  // Frees the counts of `rank`. Returns false if they have a change or a message without an
  // outcome.
  [[nodiscard]] bool reset_progress(Rank rank);
  void disable_flag_changes();

  void add_send_outcome(const SendOutcome& outcome);
  void add_fragment(const FragmentHeader& header, ByteSpan data);
  void add_backlog_change(Rank source, bool has_message);
  void add_await_change(Rank destination, bool is_awaiting);
  void complete_offer() { is_offer_complete_ = true; }
  void add_ended_source(Rank source);
  // is_event: the completion makes the event descriptor readable.
  void add_completion(wire::rank::CompletionT completion, bool is_event);
  // Replies.bypass_request_id. It holds one, which get_byte_count leaves out.
  void add_bypass_reply(uint64_t request_id, Bytes record) {
    bypass_request_id_ = request_id;
    bypass_record_ = std::move(record);
  }

  bool has_bypass_reply() const { return bypass_request_id_ != 0; }
  bool has_send_progress() const { return !changed_destinations_.empty(); }
  // The approximate size of what does not coalesce.
  size_t get_byte_count() const { return event_bytes_ + reply_bytes_; }

  // Both return nullopt if there is nothing to send. Take all events first.
  std::optional<Frame> take_events(flatbuffers::FlatBufferBuilder& builder, const Job& job);
  std::optional<Frame> take_replies(flatbuffers::FlatBufferBuilder& builder);
  // The counts of what was taken, plus what the outbox holds. Later frames will reach them.
  ResultCounts announce_results(const Job& job);

 private:
  using FlagChanges = std::map<Rank, bool>;

  struct Destination {
    uint64_t sent_count = 0;
    uint64_t delivered_count = 0;
    uint64_t released_cost = 0;
    bool is_lost = false;
    bool has_failed_offer = false;
    bool is_changed = false;  // listed in changed_destinations_

    // A loss is reported only once it has failed a message, because only then is it an event.
    bool has_failed() const {
      return is_lost && (has_failed_offer || sent_count > delivered_count);
    }
  };

  // The fragments of one frame. Small frames let both sides reuse their buffers.
  struct FragmentBatch {
    std::vector<wire::rank::Fragment> fragments;
    size_t size = 0;
    std::optional<uint32_t> slot_index;
    std::vector<uint8_t> data;  // unless a slot has it
  };

  // The fields of the last frame of an update.
  struct EventState {
    flatbuffers::Offset<wire::rank::DeadSet> dead_set;
    std::vector<wire::rank::SendProgress> progress;
    std::vector<flatbuffers::Offset<wire::rank::Completion>> completions;
    std::vector<wire::rank::FlagChange> backlog_changes;
    uint64_t update_count = 0;
  };

  void add_flag_change(FlagChanges& changes, Rank peer, bool value) const;
  bool has_events(const Job& job) const;
  bool has_replies() const;
  Frame take_event_frame(flatbuffers::FlatBufferBuilder& builder, const EventState& state);
  void mark_changed(Rank rank, Destination& destination, bool has_outcome);
  std::vector<wire::rank::SendProgress> take_progress();

  const PayloadSlots* payload_slots_ = nullptr;
  std::unordered_map<Rank, Destination> destinations_;
  std::vector<Rank> changed_destinations_;
  bool has_outcome_ = false;  // one of those changes is an event for the application
  FlagChanges backlog_changes_;
  FlagChanges await_changes_;
  bool is_offer_complete_ = false;
  bool sends_flag_changes_ = true;
  std::set<std::pair<Rank, uint64_t>> tracked_messages_;  // destination and sequence number
  std::list<FragmentBatch> fragment_batches_;
  std::vector<Rank> ended_sources_;
  std::vector<wire::rank::CompletionT> event_completions_;
  std::vector<wire::rank::CompletionT> reply_completions_;
  uint64_t bypass_request_id_ = 0;
  Bytes bypass_record_;
  size_t event_bytes_ = 0;
  size_t reply_bytes_ = 0;
  uint64_t sent_epoch_ = 0;
  uint64_t event_frame_count_ = 0;
  ResultCounts taken_counts_;
  ResultCounts announced_counts_;
};

}  // namespace banyan

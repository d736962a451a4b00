#pragma once

#include <memory>
#include <vector>

#include "core/fence/fence_participant.hpp"
#include "os/memory/shared_memory.hpp"
#include "rank_abi/fetch_mailbox.hpp"

namespace banyan {

// Serves the fetches of one streaming job's local ranks, and polls their FetchMailbox while it
// expects several of them to miss: a rank whose fetch has just completed probably misses again.
// The ranks are not trusted: each slot has at most one pending fetch.
class FetchServer final : public std::enable_shared_from_this<FetchServer> {
 public:
  // Throws std::system_error.
  FetchServer(Scheduler& scheduler, FenceParticipant& fence, const Job& job);

  const std::shared_ptr<const os::FileDescriptor>& get_descriptor() const { return descriptor_; }
  // As FenceParticipant::fetch_rank.
  void fetch_rank(Rank reader, Rank owner, FetchCompletion completion);

 private:
  // on_fetched(FetchServer&, const RecordCopies&) runs unless this server is destroyed first.
  template <typename Handler>
  void start_fetch(Rank reader, Rank owner, Handler on_fetched);
  void record_completion(TimePoint start_time);
  void wake_ranks();
  void start_polling(uint32_t expected_count);
  void stop_polling();
  void schedule_poll();
  void poll_mailbox();
  // Returns whether it has found a new request.
  bool read_slots();

  Scheduler& scheduler_;
  FenceParticipant& fence_;
  JobId job_id_;
  std::vector<Rank> local_ranks_;
  std::vector<bool> is_slot_pending_;
  std::shared_ptr<const os::FileDescriptor> descriptor_;
  os::SharedMapping mapping_;
  FetchMailbox* mailbox_;
  std::vector<uint32_t> wake_masks_;  // by group of slots
  uint32_t pending_count_ = 0;
  uint32_t completed_count_ = 0;  // since the last wake_ranks
  uint32_t empty_poll_count_ = 0;
  bool has_polled_ = false;  // since the last start_polling
  TimePoint last_wake_time_;
  std::optional<TimePoint> first_wake_time_;  // since the last read_slots
  Duration mean_resume_delay_{};
  Duration mean_latency_;
  Timer wake_timer_;
  Timer poll_timer_;
};

}  // namespace banyan

#pragma once

#include <memory>
#include <vector>

#include "core/fence/fence_participant.hpp"
#include "os/memory/shared_memory.hpp"
#include "rank_abi/fetch_mailbox.hpp"

namespace banyan {

// Serves the fetches of one streaming job's local ranks, and polls their FetchMailbox while several
// are pending. The ranks are not trusted: each slot has at most one pending fetch.
class FetchServer final : public std::enable_shared_from_this<FetchServer> {
 public:
  // Throws std::system_error.
  FetchServer(Scheduler& scheduler, FenceParticipant& fence, const Job& job);

  const std::shared_ptr<const os::FileDescriptor>& get_descriptor() const { return descriptor_; }
  // As FenceParticipant::fetch_rank.
  void fetch_rank(Rank reader, Rank owner, FetchCompletion completion);

 private:
  void schedule_poll();
  void poll_mailbox();

  Scheduler& scheduler_;
  FenceParticipant& fence_;
  JobId job_id_;
  std::vector<Rank> local_ranks_;
  std::vector<bool> is_slot_pending_;
  std::shared_ptr<const os::FileDescriptor> descriptor_;
  os::SharedMapping mapping_;
  FetchMailbox* mailbox_;
  size_t pending_count_ = 0;
  TimePoint poll_end_time_;
  Timer poll_timer_;
};

}  // namespace banyan

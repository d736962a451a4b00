#include "daemon/session/fetch_server.hpp"

#include <system_error>

namespace banyan {
namespace {

using namespace std::chrono_literals;

static_assert(FetchMailbox::kSlotCount >= kMaxRanksPerNode);

// The daemon polls this often per latency of a fetch, and stops after as many empty polls.
constexpr uint32_t kPollsPerLatency = 4;
constexpr Duration kMinLatency = 200us;
constexpr Duration kInitialLatency = 2ms;
constexpr Duration kMaxLatency = 16ms;
constexpr int kLatencySampleCount = 32;
// Bounds the time for which a rank that is stopped or starved delays the requests of the others.
constexpr Duration kMaxResumeDelay = 48ms;
constexpr int kResumeDelaySampleCount = 4;
// Concurrent misses after this long without any start a burst, which all ranks probably join.
constexpr Duration kMinBurstGap = 100ms;

}  // namespace

FetchServer::FetchServer(Scheduler& scheduler, FenceParticipant& fence, const Job& job)
    : scheduler_(scheduler),
      fence_(fence),
      job_id_(job.id),
      local_ranks_(job.local_ranks.to_vector()),
      is_slot_pending_(local_ranks_.size()),
      descriptor_(std::make_shared<os::FileDescriptor>(
          os::create_sealed_file("banyan-fetch-mailbox", sizeof(FetchMailbox)))),
      mapping_(os::map_shared_file(descriptor_->get(), sizeof(FetchMailbox))),
      mailbox_(static_cast<FetchMailbox*>(mapping_.get())),
      wake_masks_(1 + local_ranks_.size() / FetchMailbox::kSlotsPerGroup),
      mean_latency_(kInitialLatency),
      wake_timer_(scheduler),
      poll_timer_(scheduler) {
  if (mailbox_ == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create the fetch mailbox");
  }
}

template <typename Handler>
void FetchServer::start_fetch(Rank reader, Rank owner, Handler on_fetched) {
  ++pending_count_;
  fence_.fetch_rank(
      job_id_, reader, owner,
      [weak_self = weak_from_this(), start_time = scheduler_.get_time(),
       on_fetched = std::move(on_fetched)](const RecordCopies& copies) {
        const auto self = weak_self.lock();
        if (!self) return;
        self->record_completion(start_time);
        on_fetched(*self, copies);
      },
      RankInterface::kLibbanyan);
}

void FetchServer::record_completion(TimePoint start_time) {
  --pending_count_;
  if (completed_count_++ == 0) wake_timer_.start(Duration::zero(), [this] { wake_ranks(); });
  const Duration latency = std::clamp(scheduler_.get_time() - start_time, kMinLatency, kMaxLatency);
  mean_latency_ += (latency - mean_latency_) / kLatencySampleCount;
}

void FetchServer::fetch_rank(Rank reader, Rank owner, FetchCompletion completion) {
  start_fetch(reader, owner,
              [completion = std::move(completion)](FetchServer&, const RecordCopies& copies) {
                completion(copies);
              });
  if (poll_timer_.is_pending()) {
    if (mailbox_->expected_count <= 1) {
      stop_polling();
    } else if (mailbox_->unresumed_count == 0) {
      read_slots();
    }
  } else if (pending_count_ == 2 && local_ranks_.size() > pending_count_ &&
             scheduler_.get_time() - last_wake_time_ >= kMinBurstGap) {
    start_polling(static_cast<uint32_t>(local_ranks_.size()) - pending_count_);
  }
}

void FetchServer::wake_ranks() {
  last_wake_time_ = scheduler_.get_time();
  // The ranks that a poll has not found may have finished their gets.
  const uint32_t awaited_count = has_polled_ ? 0 : mailbox_->expected_count.load();
  const uint32_t expected_count = awaited_count + std::exchange(completed_count_, 0);
  if (expected_count > 1) {
    start_polling(expected_count);
    mailbox_->awaits_notification = 1;
    if (!first_wake_time_) first_wake_time_ = last_wake_time_;
  } else if (poll_timer_.is_pending()) {
    stop_polling();
  }
  for (uint32_t index = 0; index < wake_masks_.size(); ++index) {
    if (wake_masks_[index] != 0) mailbox_->wake_group(index, std::exchange(wake_masks_[index], 0));
  }
}

void FetchServer::start_polling(uint32_t expected_count) {
  mailbox_->expected_count = expected_count;
  has_polled_ = false;
  empty_poll_count_ = 0;
  if (!poll_timer_.is_pending()) schedule_poll();
}

void FetchServer::stop_polling() {
  poll_timer_.cancel();
  mailbox_->expected_count = 0;
  read_slots();
}

void FetchServer::schedule_poll() {
  poll_timer_.start(std::max(mean_latency_ / kPollsPerLatency, mean_resume_delay_ / 2),
                    [this] { poll_mailbox(); });
}

void FetchServer::poll_mailbox() {
  if (first_wake_time_ && mailbox_->unresumed_count != 0) {
    if (scheduler_.get_time() - *first_wake_time_ < kMaxResumeDelay) {
      schedule_poll();
      return;
    }
    mailbox_->unresumed_count = 0;
  }
  has_polled_ = true;
  empty_poll_count_ = read_slots() ? 0 : empty_poll_count_ + 1;
  if (empty_poll_count_ < kPollsPerLatency) {
    schedule_poll();
  } else {
    stop_polling();
  }
}

bool FetchServer::read_slots() {
  if (const auto wake_time = std::exchange(first_wake_time_, std::nullopt)) {
    const Duration delay = std::min(scheduler_.get_time() - *wake_time, kMaxResumeDelay);
    mean_resume_delay_ += (delay - mean_resume_delay_) / kResumeDelaySampleCount;
  }
  bool has_found_request = false;
  for (uint32_t index = 0; index < local_ranks_.size(); ++index) {
    const uint32_t word = mailbox_->slots[index];
    if (word == 0 || is_slot_pending_[index]) continue;
    has_found_request = true;
    is_slot_pending_[index] = true;
    start_fetch(local_ranks_[index], FetchMailbox::get_owner(word),
                [index, word](FetchServer& self, const RecordCopies& /*copies*/) {
                  self.is_slot_pending_[index] = false;
                  if (!self.mailbox_->complete_fetch(index, word)) return;
                  self.wake_masks_[index / FetchMailbox::kSlotsPerGroup] |=
                      FetchMailbox::get_group_mask(index);
                });
  }
  return has_found_request;
}

}  // namespace banyan

#include "daemon/session/fetch_server.hpp"

#include <system_error>

namespace banyan {
namespace {

using namespace std::chrono_literals;

static_assert(FetchMailbox::kSlotCount >= kMaxRanksPerNode);

// A fetch that makes kMinPendingCount pending ones pays for one more poll, up to kMaxPollDuration.
constexpr size_t kMinPendingCount = 4;
constexpr Duration kMaxPollDuration = 25ms;
constexpr Duration kPollInterval = 1ms;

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
      poll_timer_(scheduler) {
  if (mailbox_ == nullptr) {
    throw std::system_error(errno, std::generic_category(), "cannot create the fetch mailbox");
  }
}

void FetchServer::fetch_rank(Rank reader, Rank owner, FetchCompletion completion) {
  if (++pending_count_ >= kMinPendingCount) {
    const TimePoint time = scheduler_.get_time();
    poll_end_time_ =
        std::min(std::max(poll_end_time_, time) + kPollInterval, time + kMaxPollDuration);
    schedule_poll();
  }
  fence_.fetch_rank(
      job_id_, reader, owner,
      [weak_self = weak_from_this(), completion = std::move(completion)](Status status) {
        const auto self = weak_self.lock();
        if (!self) return;
        --self->pending_count_;
        completion(status);
      });
}

void FetchServer::schedule_poll() {
  if (poll_timer_.is_pending()) return;
  mailbox_->is_polled = 1;
  poll_timer_.start(kPollInterval, [this] { poll_mailbox(); });
}

void FetchServer::poll_mailbox() {
  if (scheduler_.get_time() < poll_end_time_) {
    schedule_poll();
  } else {
    mailbox_->is_polled = 0;
  }
  for (uint32_t index = 0; index < local_ranks_.size(); ++index) {
    const uint32_t word = mailbox_->slots[index];
    if (word == 0 || is_slot_pending_[index]) continue;
    is_slot_pending_[index] = true;
    const Rank owner = word - 1;
    fetch_rank(local_ranks_[index], owner, [this, index, owner](Status /*status*/) {
      is_slot_pending_[index] = false;
      mailbox_->complete_fetch(index, owner);
    });
  }
}

}  // namespace banyan

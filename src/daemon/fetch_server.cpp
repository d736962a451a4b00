#include "daemon/fetch_server.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include "os/system_error.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

static_assert(FetchMailbox::kSlotCount >= kMaxRanksPerNode);

// Polling continues for kPollDuration after a fetch that makes kMinPendingCount pending ones.
constexpr size_t kMinPendingCount = 4;
constexpr Duration kPollDuration = 25ms;
constexpr Duration kPollInterval = 1ms;

os::FileDescriptor create_mailbox_file() {
  os::FileDescriptor file(os::check_result(
      ::memfd_create("banyan-fetch-mailbox", MFD_CLOEXEC | MFD_ALLOW_SEALING), "memfd_create"));
  os::check_result(::ftruncate(file.get(), sizeof(FetchMailbox)), "ftruncate");
  // A file that a rank could shrink would raise SIGBUS in the daemon.
  os::check_result(::fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL),
                   "F_ADD_SEALS");
  return file;
}

FetchMailbox* map_mailbox(int descriptor) {
  void* address =
      ::mmap(nullptr, sizeof(FetchMailbox), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
  if (address == MAP_FAILED) throw std::system_error(errno, std::generic_category(), "mmap");
  return static_cast<FetchMailbox*>(address);
}

}  // namespace

FetchServer::FetchServer(Scheduler& scheduler, FenceParticipant& fence, const Job& job)
    : scheduler_(scheduler),
      fence_(fence),
      job_id_(job.id),
      local_ranks_(job.local_ranks.to_vector()),
      is_slot_pending_(local_ranks_.size()),
      descriptor_(std::make_shared<os::FileDescriptor>(create_mailbox_file())),
      mailbox_(map_mailbox(descriptor_->get())),
      poll_timer_(scheduler) {}

FetchServer::~FetchServer() { ::munmap(mailbox_, sizeof(FetchMailbox)); }

void FetchServer::fetch_rank(Rank reader, Rank owner, FetchCompletion completion) {
  if (++pending_count_ >= kMinPendingCount) {
    poll_end_time_ = scheduler_.get_time() + kPollDuration;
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

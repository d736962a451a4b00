#include "client/library.hpp"

#include <cerrno>

#include "client/inherited_descriptors.hpp"
#include "os/memory/shared_memory.hpp"

namespace banyan::client {

constinit Library library;

Status Library::initialize() {
  if (phase_ == Phase::kClosed) return Status::kDisconnected;
  const Lock lock(monitor_);
  while (phase_ == Phase::kInitializing) monitor_.wait_for_notification();
  if (phase_ != Phase::kUninitialized) return is_active() ? Status::kOk : Status::kDisconnected;

  phase_ = Phase::kInitializing;
  pthread_atfork(nullptr, nullptr, [] { library.close_in_child(); });
  const Status status = open_session();
  if (status != Status::kOk) destroy_session();
  phase_ = status == Status::kOk ? Phase::kActive : Phase::kClosed;
  monitor_.notify_all();
  return status;
}

Status Library::open_session() {
  auto descriptors = claim_inherited_descriptors();
  if (!descriptors) return Status::kDisconnected;
  if (const os::FileDescriptor& file = descriptors->fetch_mailbox) {
    fetch_mailbox_ =
        static_cast<FetchMailbox*>(os::map_shared_file(file.get(), sizeof(FetchMailbox)).release());
  }
  session_ = new Session(monitor_, std::move(descriptors->session_socket),
                         std::move(descriptors->event_socket));
  if (const Status status = session_->initialize(); status != Status::kOk) return status;
  job_info_ = session_->get_job_info();
  // Never closed, because a get in another thread may overlap banyan_finalize.
  if (store_.open_file(descriptors->store.release(), job_info_.rank)) return Status::kOk;
  return errno == ENOMEM || errno == EAGAIN ? Status::kLimitExceeded : Status::kDisconnected;
}

Status Library::fetch_rank(Rank owner) {
  if (fetch_mailbox_ != nullptr) fetch_mailbox_->request_fetch(job_info_.local_rank, owner);
  if (!store_.get_reader().is_stale(owner)) return Status::kOk;
  return call_session([&](Session& session) { return session.fetch_rank(owner); });
}

Status Library::finalize() {
  if (!is_active()) return Status::kDisconnected;
  const Lock lock(monitor_);
  if (phase_.exchange(Phase::kClosed) != Phase::kActive) return Status::kDisconnected;
  const Status status = session_->finalize();
  while (active_call_count_ > 0) monitor_.wait_for_notification();
  destroy_session();
  return status;
}

void Library::destroy_session() { delete std::exchange(session_, nullptr); }

}  // namespace banyan::client

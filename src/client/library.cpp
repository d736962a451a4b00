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
  os::SharedMapping result_page = os::map_shared_file(
      descriptors->result_page.get(), job_info_.local_rank_count * sizeof(ResultSlot), PROT_READ);
  // Never closed, because a get in another thread may overlap banyan_finalize.
  if (result_page && store_.open_file(descriptors->store.release(), job_info_.rank)) {
    session_->get_connection().set_result_slot(
        static_cast<const ResultSlot*>(result_page.release())[job_info_.local_rank]);
    return Status::kOk;
  }
  return errno == ENOMEM || errno == EAGAIN ? Status::kLimitExceeded : Status::kDisconnected;
}

Status Library::fetch_value(Rank owner, std::string_view key,
                            const store_layout::Record*& private_record) {
  // The mailbox cannot return a record.
  if (fetch_mailbox_ != nullptr && private_records_ == nullptr) {
    fetch_mailbox_->request_fetch(job_info_.local_rank, owner);
  }
  if (!store_.get_reader().is_stale(owner)) return Status::kOk;
  return call_session([&](Session& session) {
    const Status status = request_value(session, owner, key);
    if (const PrivateRecords* records = private_records_) {
      private_record = records->find_entry(owner, key).record;
    }
    return status;
  });
}

// One request at a time can return a record, which bounds what the daemon queues for this rank.
Status Library::request_value(Session& session, Rank owner, std::string_view key) {
  const uint64_t stale_epoch = store_.get_reader().get_stale_epoch();
  const auto has_current_entry = [&] {
    const PrivateRecords* records = private_records_;
    return records != nullptr && records->find_entry(owner, key).stale_epoch >= stale_epoch;
  };
  if (has_current_entry()) return Status::kOk;
  Connection& connection = session.get_connection();
  std::optional<Bytes> record;
  if (has_keyed_fetch_) {
    Status status = session.fetch_rank(owner, std::nullopt, record);
    if (status != Status::kLimitExceeded) return status;
    status = connection.wait_until([&] { return !has_keyed_fetch_; });
    if (status != Status::kOk || has_current_entry()) return status;
  }
  has_keyed_fetch_ = true;
  const Status status = session.fetch_rank(owner, key, record);
  has_keyed_fetch_ = false;
  if (active_call_count_ > 1) connection.wake_threads();
  if (!record) return status;
  if (private_records_ == nullptr) private_records_ = new PrivateRecords;
  return private_records_.load()->update_entry(owner, key, record->get_span(), stale_epoch)
             ? Status::kOk
             : Status::kLimitExceeded;
}

Status Library::finalize() {
  if (!has_session()) return Status::kDisconnected;
  const Lock lock(monitor_);
  // The caller of a concurrent call may exit, so it too waits for the outcomes of the sends.
  while (phase_ == Phase::kFinalizing) monitor_.wait_for_notification();
  if (!is_active()) return Status::kDisconnected;
  phase_ = Phase::kFinalizing;
  const Status status = session_->finalize();
  while (active_call_count_ > 0) monitor_.wait_for_notification();
  destroy_session();
  phase_ = Phase::kClosed;
  monitor_.notify_all();
  return status;
}

Status Library::abort_job(uint8_t exit_code, std::string_view message) {
  initialize();
  if (!has_session()) return Status::kDisconnected;
  const Lock lock(monitor_);
  if (!has_session()) return Status::kDisconnected;
  return run_operation([&](Session& session) { return session.abort_job(exit_code, message); });
}

void Library::destroy_session() { delete std::exchange(session_, nullptr); }

}  // namespace banyan::client

// The process-wide state of libbanyan.
#pragma once

#include <atomic>

#include "client/cancellation_guard.hpp"
#include "client/private_records.hpp"
#include "client/session.hpp"
#include "rank_abi/fetch_mailbox.hpp"
#include "rank_abi/mapped_store.hpp"

namespace banyan::client {

// Constant-initialized and trivially destructible: nothing runs when the library is loaded or when
// the process exits.
class Library {
 public:
  Status initialize();
  Status finalize();
  // Unlike the other calls, it also works while finalize waits for the outcomes of sends.
  Status abort_job(uint8_t exit_code, std::string_view message);

  // While this is true, get_job_info and get_store need no lock.
  bool is_active() const { return phase_.load(std::memory_order_acquire) == Phase::kActive; }
  const banyan_job_info_t& get_job_info() const { return job_info_; }
  MappedStore& get_store() { return store_; }

  // Waits until the latest fenced put of `key` by the stale `owner` is in the store or in
  // private_record, which is nullptr at the call. is_active() must have been true.
  Status fetch_value(Rank owner, std::string_view key, const store_layout::Record*& private_record);

  // Returns operation(Session&), which runs with the monitor locked.
  template <typename Operation>
  Status call_session(Operation operation) {
    if (!is_active()) return Status::kDisconnected;
    const Lock lock(monitor_);
    if (!is_active()) return Status::kDisconnected;
    return run_operation(operation);
  }

  // Runs in the child of a fork, where the monitor may be locked and must not be used again.
  void close_in_child() { phase_ = Phase::kClosed; }

 private:
  enum class Phase : uint8_t { kUninitialized, kInitializing, kActive, kFinalizing, kClosed };

  // Also defers thread cancellation, which would leave the session without its leader.
  class Lock {
   public:
    explicit Lock(Monitor& monitor) : monitor_(monitor) { monitor_.lock(); }
    Lock(const Lock&) = delete;
    Lock& operator=(const Lock&) = delete;
    ~Lock() { monitor_.unlock(); }

   private:
    Monitor& monitor_;
    CancellationGuard cancellation_guard_;
  };

  template <typename Operation>
  Status run_operation(Operation operation) {
    ++active_call_count_;
    session_->get_connection().advance_sends();
    const Status status = operation(*session_);
    session_->get_connection().update_event_descriptor();
    if (--active_call_count_ == 0 && !is_active()) monitor_.notify_all();
    return status;
  }

  bool has_session() const {
    const Phase phase = phase_;
    return phase == Phase::kActive || phase == Phase::kFinalizing;
  }
  Status request_value(Session& session, Rank owner, std::string_view key);
  Status open_session();
  void destroy_session();

  std::atomic<Phase> phase_ = Phase::kUninitialized;
  banyan_job_info_t job_info_{};
  MappedStore store_;
  FetchMailbox* fetch_mailbox_ = nullptr;  // never unmapped
  // Created at the first bypass of the store, and never destroyed. The monitor guards its content.
  std::atomic<PrivateRecords*> private_records_ = nullptr;
  // On its own cache line, so that locked calls do not slow other threads' gets.
  alignas(64) Monitor monitor_;
  Session* session_ = nullptr;
  size_t active_call_count_ = 0;
  bool has_keyed_fetch_ = false;
};

[[gnu::visibility("hidden")]] extern constinit Library library;

}  // namespace banyan::client

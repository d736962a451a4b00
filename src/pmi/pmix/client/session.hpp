// A program's connection to its daemon (pmi/pmix/client_listener.hpp), between its first PMIx_Init
// and its last PMIx_Finalize.
//
// Any thread that waits for the daemon reads the socket, one at a time. The session starts a thread
// of its own only to run the callbacks of non-blocking calls and the handlers of events.
#pragma once

#include <pthread.h>

#include <chrono>
#include <condition_variable>
#include <deque>
#include <mutex>

#include "os/io/file_descriptor.hpp"
#include "pmi/pmix/client/event_handlers.hpp"
#include "pmi/pmix/client/local_contacts.hpp"
#include "pmi/pmix/client/private_values.hpp"
#include "pmi/pmix/common/service_client.hpp"
#include "wire/frame_reader.hpp"

namespace banyan::pmi {

using Lock = std::unique_lock<std::mutex>;

// Members that are not documented otherwise need the lock.
class Session : public std::enable_shared_from_this<Session> {
 public:
  // Returns nullptr unless the environment names a daemon that admits this process. With a
  // `failure`, that daemon ends the job instead.
  static std::shared_ptr<Session> connect_to_daemon(std::string failure = {});
  Session(os::FileDescriptor socket, Rank rank);

  Lock acquire_lock() { return Lock(mutex_); }
  // These three need no lock.
  Rank get_rank_count() const { return service_->get_keys().get_map().get_rank_count(); }
  Rank get_rank() const { return program_->rank; }
  pmix_proc_t make_name(Rank rank) const {
    return make_process_name(service_->get_job_name(), rank);
  }

  ServiceClient& get_service() { return *service_; }
  const ProgramHandle& get_program() const { return program_; }
  PrivateValues& get_values() { return values_; }
  LocalContacts& get_local_contacts() { return *local_contacts_; }
  EventHandlers& get_handlers() { return handlers_; }

  // Null until a request_topology has completed.
  const wire::pmi::NodeTopologyT* get_topology() const { return topology_ ? &*topology_ : nullptr; }
  // `completion` runs with the lock. If the connection closes, the topology is empty.
  void request_topology(std::function<void()> completion);

  // `task` runs on the session's thread, without the lock.
  void post_task(std::function<void()> task);
  // Returns false if there is no thread, and none can be created.
  bool start_thread();
  // Handles what the daemon has sent so far.
  void poll_daemon(Lock& lock);
  // Also returns once the connection is closed.
  void wait_until(Lock& lock, const std::function<bool()>& is_done);

  // An operation is a function that is called with the lock and a completion, and calls that once,
  // with the lock, with a Result. The caller of these five holds no lock.
  template <typename Result, typename Operation>
  Result run_operation(const Operation& operation, Result disconnected_result) {
    std::optional<Result> result;
    Lock lock = acquire_lock();
    operation(lock, [&result](Result value) { result = std::move(value); });
    if (!result) wait_until(lock, [&result] { return result.has_value(); });
    return result ? std::move(*result) : std::move(disconnected_result);
  }
  // `callback` gets the result on the session's thread.
  template <typename Result, typename Operation, typename Callback>
  pmix_status_t start_operation(const Operation& operation, const Callback& callback) {
    Lock lock = acquire_lock();
    if (!start_thread()) return PMIX_ERR_OUT_OF_RESOURCE;
    ++pending_callback_count_;
    last_start_time_ = std::chrono::steady_clock::now();
    operation(lock, [this, callback](Result result) {
      post_task([this, callback, result = std::move(result)] {
        callback(result);
        finish_callback();
      });
    });
    return PMIX_SUCCESS;
  }
  // Sleeps three times the age of the latest start_operation, within the two bounds, or until a
  // callback has returned. Returns false at once if none is pending.
  bool wait_for_callback(std::chrono::nanoseconds min_duration,
                         std::chrono::nanoseconds max_duration);
  // Sends a request that ends the job, and waits for that. Returns an error if the daemon is gone.
  pmix_status_t end_job(const Frame& request);
  // No callback runs after it has returned, because Open MPI then unloads their code.
  void finalize_session();

 private:
  bool receive_job();
  void send_frame(const Frame& frame);
  // Reads once, without the lock, and handles the frames. A `timeout_ms` of -1 is infinite.
  bool read_frames(Lock& lock, int timeout_ms);
  void handle_frame(const Frame& frame);
  void set_topology(wire::pmi::NodeTopologyT topology);
  void run_tasks();
  void finish_callback();  // takes the lock

  std::mutex mutex_;
  std::condition_variable state_changed_;
  os::FileDescriptor socket_;
  os::FileDescriptor wakeup_event_;  // interrupts the session's thread while it reads
  FrameReader reader_;
  bool has_reading_thread_ = false;
  bool is_connected_ = true;
  bool is_finalizing_ = false;
  std::optional<pthread_t> thread_;
  std::deque<std::function<void()>> tasks_;
  size_t pending_callback_count_ = 0;
  std::chrono::steady_clock::time_point last_start_time_;
  std::condition_variable callback_finished_;
  ProgramHandle program_ = std::make_shared<Program>();
  std::optional<ServiceClient> service_;
  std::optional<LocalContacts> local_contacts_;
  std::optional<wire::pmi::NodeTopologyT> topology_;
  std::vector<std::function<void()>> topology_completions_;
  PrivateValues values_;
  EventHandlers handlers_{*this};
};

}  // namespace banyan::pmi

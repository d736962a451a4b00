#pragma once

#include <banyan.h>

#include <map>
#include <optional>
#include <string_view>

#include "client/barrier_client.hpp"
#include "client/connection.hpp"
#include "client/message_receiver.hpp"
#include "client/message_sender.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::client {

// A rank's state between banyan_init and banyan_finalize. Methods are called with the monitor
// locked and with valid arguments, and unlock it while they block.
class Session {
 public:
  Session(Monitor& monitor, os::FileDescriptor session_socket, os::FileDescriptor event_socket);

  Status initialize();
  Status finalize();
  Status abort_job(uint8_t exit_code, std::string_view message);

  Connection& get_connection() { return connection_; }
  MessageSender& get_sender() { return sender_; }
  const JobMap& get_job_map() const { return job_map_; }
  banyan_job_info_t get_job_info() const;

  Status put_value(std::string_view key, ByteSpan value);
  // Waits until the daemon has stored every earlier put. Fails if it has refused the latest put of
  // `key`, and no fence has reported that.
  Status synchronize_puts(std::string_view key);
  // Waits until the store has the fenced records of `owner`, or bypass_record is set to the latest
  // one of `key` that it lacks, which may be none. Only one thread at a time may pass `key`;
  // without it a full store gives kLimitExceeded.
  Status fetch_rank(Rank owner, std::optional<std::string_view> key,
                    std::optional<Bytes>& bypass_record);
  Status prefetch_ranks(const IndexSet& owners);
  // `input` has get_input_size bytes and `output` get_result_size bytes.
  Status run_collective(const IndexSet& participants, const wire::CollectiveCall& call,
                        const void* input, void* output, IndexSet& lost_ranks);
  Status start_fence(const IndexSet& participants, banyan_request_t& request);
  Status wait_for_fence(banyan_request_t request, Deadline deadline, IndexSet& lost_ranks);
  // Removes the lost ranks from `ranks`.
  Status shrink_set(IndexSet& ranks);

  Status send_message(Rank destination, uint32_t tag, ByteSpan data, banyan_request_t* request,
                      bool is_blocking);
  Status wait_for_request(banyan_request_t request, Deadline deadline);
  Status flush_messages(Deadline deadline, IndexSet& failed_destinations);
  Status receive_message(Rank source, Deadline deadline, banyan_message_t& message);

  Status read_dead_ranks(IndexSet& dead_ranks, uint64_t& epoch);
  Status wait_for_failure(uint64_t known_epoch, Deadline deadline);

  // Called by the connection.
  void handle_welcome(const wire::rank::Welcome& welcome);
  void handle_replies(const wire::rank::Replies& replies, const Bytes& payload);
  void handle_events(const wire::rank::Events& events, ByteSpan payload);
  void handle_disconnect() const;
  bool has_events() const;

 private:
  struct Completion {
    Status status;
    IndexSet lost_ranks;
    std::vector<uint8_t> result;
    std::optional<Bytes> bypass_record;
  };

  Status queue_fence(uint64_t request_id, const IndexSet& participants,
                     const wire::CollectiveCall& call, const void* input);
  // Whether the barrier page can replace the Fence request.
  bool prepare_repeated_barrier(const IndexSet& participants);
  Completion run_repeated_barrier();
  Completion wait_for_completion(uint64_t request_id);
  // Without `key`, it checks all keys.
  Status check_refused_puts(std::optional<std::string_view> key);
  void record_fence_report(Status status, uint64_t preceding_put_count);
  void handle_completion(const wire::rank::Completion& completion);
  void handle_fragments(const wire::rank::Events& events, ByteSpan payload);

  IndexSet dead_ranks_;
  Connection connection_;
  PayloadSlotClient payload_slots_;
  MessageSender sender_;
  MessageReceiver receiver_;
  BarrierClient barrier_;
  bool is_finalized_ = false;  // Finalize was queued
  bool is_in_repeated_barrier_ = false;
  std::optional<Completion> repeated_barrier_failure_;
  IndexSet last_participants_;  // of a Fence request
  std::optional<bool> is_last_set_repeatable_;
  Rank rank_ = 0;
  JobMap job_map_;
  uint64_t put_count_ = 0;
  uint64_t stored_put_count_ = 0;
  uint64_t reported_put_count_ = 0;  // puts before the last fence that returned kLimitExceeded
  std::map<uint64_t, uint64_t> fence_put_counts_;  // put_count_ at each pending start_fence
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, std::optional<Completion>> pending_requests_;
  size_t pending_fetch_count_ = 0;     // in pending_requests_
  size_t unreported_fence_count_ = 0;  // completed non-blocking fences in pending_requests_
  uint64_t epoch_ = 0;
  uint64_t read_epoch_ = 0;      // the last one that the application has been given
  uint64_t received_epoch_ = 0;  // the last one that a receive from any rank has reported
};

}  // namespace banyan::client

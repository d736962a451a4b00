#pragma once

#include <banyan.h>

#include <map>
#include <optional>
#include <string_view>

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
  const JobMap& get_job_map() const { return job_map_; }
  banyan_job_info_t get_job_info() const;

  Status put_value(std::string_view key, ByteSpan value);
  // Waits until the daemon has stored every earlier put.
  Status synchronize_puts();
  Status run_fence(const IndexSet& participants, IndexSet& lost_ranks);

  Status send_message(Rank destination, uint32_t tag, ByteSpan data, banyan_request_t* request);
  Status wait_for_request(banyan_request_t request, Deadline deadline);
  Status flush_messages(Deadline deadline, IndexSet& failed_destinations);
  Status receive_message(Rank source, Deadline deadline, banyan_message_t& message);

  Status read_dead_ranks(IndexSet& dead_ranks, uint64_t& epoch);
  Status wait_for_failure(uint64_t known_epoch, Deadline deadline);

  // Called by the connection.
  void handle_welcome(const wire::rank::Welcome& welcome);
  void handle_replies(const wire::rank::Replies& replies);
  void handle_events(const wire::rank::Events& events, ByteSpan payload);
  bool has_events() const;

 private:
  struct Completion {
    Status status;
    IndexSet lost_ranks;
  };

  Completion wait_for_completion(uint64_t request_id);
  bool is_receive_imminent(Rank source) const;

  Connection connection_;
  MessageSender sender_;
  MessageReceiver receiver_;
  Rank rank_ = 0;
  JobMap job_map_;
  uint64_t put_count_ = 0;
  uint64_t stored_put_count_ = 0;
  uint64_t last_request_id_ = 0;
  std::map<uint64_t, std::optional<Completion>> pending_requests_;
  IndexSet dead_ranks_;
  uint64_t epoch_ = 0;
  uint64_t read_epoch_ = 0;      // the last one that the application has been given
  uint64_t received_epoch_ = 0;  // the last one that a receive from any rank has reported
};

}  // namespace banyan::client

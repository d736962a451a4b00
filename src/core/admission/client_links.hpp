// The root's links to its clients, and the ways to answer on them.
#pragma once

#include <map>
#include <set>

#include "core/base/transport.hpp"
#include "core/queue/job_queue.hpp"

namespace banyan {

// A job list, event log or queue is sent in parts of about this size.
inline constexpr size_t kAnswerPartBytes = size_t{1} << 20;

struct ClientState {
  SubmissionId submission_id = 0;
  std::set<JobId> watched_jobs;
  bool has_other_version = false;
  bool knows_stable_protocol = false;
  bool has_requested_stop = false;
  bool awaits_stored_queue = false;       // it has requested a stop that keeps the queue
  uint32_t failed_store_check_count = 0;  // since that request
  uint32_t pending_log_receipt_count = 0;
  uint64_t abort_count = 0;
  bool is_waiting = false;  // its requests are committed
  bool is_evicted = false;  // it has been told to poll
  uint32_t unanswered_heartbeat_count = 0;
  uint64_t sent_output_count = 0;
  uint64_t consumed_output_count = 0;
};

class ClientLinks {
 public:
  ClientLinks(Transport& transport, Root& root, JobQueue& queue)
      : transport_(transport), root_(root), queue_(queue) {}

  void send_frame(LinkId link, const Frame& frame);
  void run_after_commit(std::function<void()> task);
  void run_after_quorum(std::function<void()> task);
  void send_after_commit(LinkId link, const Frame& frame);
  void send_after_quorum(LinkId link, const Frame& frame);
  void send_event_log(LinkId link, std::string_view content);
  ClientState& get_client(LinkId link) { return clients_.at(link); }
  std::map<LinkId, ClientState>& get_clients() { return clients_; }

 private:
  Transport& transport_;
  Root& root_;
  JobQueue& queue_;
  std::map<LinkId, ClientState> clients_;
};

}  // namespace banyan

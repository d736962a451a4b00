// The root's side of wire/resident.fbs: it serves the clients of a resident tree.
//
// A job belongs to the client that submitted it, and is killed when that connection closes or the
// root is lost. A detached job stops belonging to its client when it leaves the queue.
#pragma once

#include <set>

#include "core/membership/takeover_guard.hpp"
#include "daemon/root/job_queue.hpp"
#include "daemon/root/tree_records.hpp"

namespace banyan {

class ClientService : private LinkHandler {
 public:
  // The tree's description must be in the records of `root`.
  ClientService(Transport& transport, Root& root, StatusSource collect_status,
                std::function<void(TakeoverPolicy)> set_takeover_policy);

  // On a new root, call this once the jobs are restored. It kills those that had a launcher.
  void accept_clients();
  // For JobCoordinator::Ports.
  void route_job_frame(JobId job_id, const Frame& frame);
  const std::string& get_host_name(NodeIndex node) const { return description_.hosts.at(node); }
  // Adds the queued jobs, and marks the detached ones.
  void complete_status(wire::TreeStatusT& status) const;
  // Call when the daemons have stopped.
  void report_tree_stopped();

 private:
  struct Client {
    wire::SubmitOptionsT options;
    size_t unconsumed_bytes = 0;
    // The submitted placement of the members, which assumes an idle tree, is then the best one.
    bool has_found_tree_idle = false;
  };
  // A job that is queued or running.
  struct JobState {
    LinkId launcher = 0;  // 0: none
    std::set<LinkId> watchers;
    bool is_output_paused = false;
    // Another client has ended the job, which must not wait for a stalled launcher.
    bool may_drop_output = false;
  };

  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void add_job_handlers();
  void add_tree_handlers();
  void send_frame(LinkId link, const Frame& frame);
  void send_after_commit(LinkId link, const Frame& frame);
  void send_heartbeats();
  bool is_congested(LinkId link) const;
  void release_bytes(LinkId link, size_t size_bytes);
  void set_output_paused(JobId job_id, bool is_paused);
  void submit_job(LinkId link, wire::JobSpecT spec);
  void handle_admission(JobId job_id);
  void watch_job(LinkId link, JobId job_id);
  void abort_job(LinkId requester, const wire::AbortJobT& request);
  void abort_jobs_if(const std::function<bool(const JobState&)>& is_selected,
                     wire::AbortJobT request);
  void stop_tree_if_idle();
  void update_takeover_policy();

  Transport& transport_;
  Root& root_;
  StatusSource collect_status_;
  std::function<void(TakeoverPolicy)> set_takeover_policy_;
  TreeRecords records_;
  wire::TreeDescriptionT description_;
  JobQueue queue_;
  Dispatcher<LinkId> requests_;
  std::map<LinkId, Client> clients_;
  std::map<JobId, JobState> jobs_;
  std::set<JobId> durable_jobs_;  // those of jobs_ that the next root would continue
  std::optional<TakeoverPolicy> takeover_policy_;
  bool is_stopping_ = false;
  Timer heartbeat_timer_;
  Timer stop_timer_;
};

}  // namespace banyan

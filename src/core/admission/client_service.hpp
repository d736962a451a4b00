// The root's side of resident.fbs: it serves the clients of a resident tree.
//
//   ClientHello, TreeDescription          on every link
//   SubmitOptions, JobSpec...             opens a submission, or resumes it on a new link or root
//   CommitRequest, RequestsCommitted      until then the client repeats its requests on each link
//   RankOutput, OutputReceipt             nodes keep output until the launcher has consumed it
//   JobFinished                           after its commit
//
// Every request is idempotent. Detached jobs need no client. Attached ones start only while their
// launcher is connected, and are killed if it has exited or does not reconnect in time.
//
// Above a limit on links, clients that only wait are told to poll. They keep their queue positions.
#pragma once

#include "core/admission/job_queries.hpp"
#include "core/admission/remote_queue_writers.hpp"
#include "core/admission/tree_nodes.hpp"

namespace banyan {

class ClientService : private LinkHandler {
 public:
  using Ports = ClientPorts;

  // Keeps the tree's description for the ClientService of this root and of later ones.
  static void save_description(Root& root, const wire::TreeDescriptionT& description);

  // Until release_queue, or the first client, no job starts and the queue store is not written:
  // `banyan start` has yet to record that this tree owns the queue. Call it before the constructor.
  static void hold_queue(Root& root);

  // Attaches `queue` to `root`. On a new root, construct it before the runs are restored.
  ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports);

  // In a cold launch, whose queue is already attached: accepts clients, which submit steps.
  ClientService(Transport& transport, Root& root, JobQueue& queue, Ports ports,
                wire::TreeDescriptionT description);

  // On a new root, call this once the runs are restored.
  void accept_clients();
  void release_queue();

  // TreeNodes and TreeStopper describe these.
  const wire::TreeDescriptionT& get_description() const { return nodes_.get_description(); }
  const HostNameTable& get_host_names() const { return nodes_.get_host_names(); }
  void complete_status(wire::TreeStatusT& status) const { nodes_.complete_status(status); }
  void stop_tree(std::string_view cause, bool keeps_queue) {
    stopper_.stop_tree(cause, keeps_queue);
  }
  void send_unwritten_events(std::function<void()> task) {
    stopper_.send_unwritten_events(std::move(task));
  }
  void report_tree_stopped() { stopper_.report_tree_stopped(); }

  // For JobQueue::Ports.
  void route_job_frame(SubmissionId submission_id, JobId job_id, const Frame& frame);
  void stop_tree_if_idle() { stopper_.stop_tree_if_idle(); }
  bool can_start_job(SubmissionId id) const { return sessions_.can_start_job(id); }
  bool is_output_pending(SubmissionId id) const { return sessions_.is_output_pending(id); }

 private:
  void on_link_connected(LinkId /*link*/) override {}
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  void add_link_handlers();
  void add_job_handlers();
  void add_tree_handlers();
  void add_join_handlers();
  void greet_client(LinkId link, const wire::ClientHelloT& hello);
  void confirm_requests(LinkId link, const wire::CommitRequestT& request);
  void send_heartbeats();
  void close_link(LinkId link, const std::string& detail);
  void evict_surplus_clients();

  Transport& transport_;
  Root& root_;
  JobQueue& queue_;
  Ports ports_;
  ClientLinks links_{transport_, root_, queue_};
  TreeNodes nodes_;
  ClientSessions sessions_{
      root_, queue_, ports_, links_,
      [this](LinkId link, const std::string& detail) { close_link(link, detail); }};
  TreeStopper stopper_{root_, queue_, ports_, links_, sessions_};
  JobQueries queries_{queue_, links_, stopper_};
  RemoteQueueWriters queue_writers_{queue_, links_};
  Dispatcher<LinkId> requests_;
  Timer heartbeat_timer_{root_.control_tree.mesh.get_scheduler()};
  Timer eviction_timer_{root_.control_tree.mesh.get_scheduler()};
  // While it is pending, a ClientHello without a version gets no answer.
  Timer refusal_timer_{root_.control_tree.mesh.get_scheduler()};
};

}  // namespace banyan

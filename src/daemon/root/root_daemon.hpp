// The root's process, which composes the protocols with the launcher, the clients and the queue.
#pragma once

#include "core/admission/client_service.hpp"
#include "daemon/descriptor_watch.hpp"
#include "daemon/root/held_results.hpp"
#include "daemon/root/launcher_link.hpp"
#include "daemon/root/queue_writer.hpp"
#include "daemon/root/slurm_job_monitor.hpp"
#include "daemon/root/status_server.hpp"
#include "daemon/sigterm_watch.hpp"
#include "daemon/tree_process.hpp"
#include "net/local/local_link_transport.hpp"
#include "wire/successor_generated.h"

namespace banyan {

// Serves one launcher: forms the tree that it specifies, and then runs its jobs. In a resident tree
// the launcher leaves once the tree has formed, and the ClientService takes the jobs.
class RootDaemon {
 public:
  RootDaemon(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
             spawn::ForkSockets node_sockets);
  // A candidate for the root of a resident tree. It has no launcher.
  RootDaemon(const wire::SuccessorTicketT& ticket, const NodeTable& table);
  [[noreturn]] void run_until_exit();

 private:
  // The jobs of a cold launch.
  static constexpr SubmissionId kColdSubmissionId = 1;

  static int64_t get_wall_time_ms();

  // Forming and stopping the tree (root_daemon.cpp).
  LauncherLink::Callbacks make_launcher_callbacks();
  std::optional<std::string> describe_launch_progress() const;
  void start_tree(const wire::TreeSpecT& spec, spawn::ForkSockets node_sockets);
  void fail_launch(const std::string& reason);
  void handle_descriptor_shortage(const std::string& cause, bool is_final);
  void create_root(const std::shared_ptr<const NodeTable>& table,
                   std::optional<wire::CandidacyT> candidacy);
  void handle_tree_stopped();
  void join_tree(const std::shared_ptr<const NodeTable>& table);
  std::vector<uint32_t> list_slot_counts(std::map<std::string, uint32_t>& host_counts) const;
  wire::TreeDescriptionT make_description();
  void start_resident_tree(const NodeTable& table);
  void end_first_leases();
  void flush_event_log(const EventLogWriter::FlushHandler& on_flushed);
  void lock_tree_file();
  void detach_launcher();
  bool has_host_names() const;
  const std::string& get_host_name(NodeIndex node) const;
  std::vector<std::string> get_host_names() const;
  void stop_tree();

  // Submitting and terminating jobs (root_jobs.cpp).
  void add_request_handlers();
  JobQueue::Ports make_queue_ports();
  void write_queue(QueueUpdate update, QueueWriter::ResultHandler on_result);
  void watch_slurm_job(wire::SpawnMethod spawn_method);
  void watch_successor_sigterm();
  void check_slurm_termination();
  void run_before_finish(std::function<void(bool)> task);
  void terminate_jobs(const std::string& cause);
  JobCoordinator::Ports complete_coordinator_ports(JobCoordinator::Ports ports);
  void send_to_submitter(SubmissionId submission_id, JobId job_id, const Frame& frame);

  // Serving commands and steps (root_clients.cpp).
  ClientService* find_client_service(SubmissionId submission_id);
  void start_status_server();
  void serve_steps();
  Transport& create_client_transport(uint64_t incarnation);
  void create_client_service(uint64_t incarnation);
  void read_event_log(const wire::LogRequestT& request, const EventLogWriter::Reader& reader);
  void collect_status(const StatusCollector::Completion& completion);

  TreeProcess process_;
  DescriptorWatch descriptor_watch_{process_.scheduler,
                                    std::bind_front(&RootDaemon::handle_descriptor_shortage, this)};
  std::optional<LauncherLink> launcher_;
  Dispatcher<> requests_;
  std::optional<std::string> launch_failure_;
  JobQueue queue_{process_.scheduler, make_queue_ports()};
  uint32_t job_count_ = 0;
  uint32_t regular_node_count_ = 0;
  wire::SpawnMethod spawn_method_{};
  bool is_resident_ = false;
  bool has_event_log_ = false;
  bool has_reservations_ = false;
  std::map<std::string, uint32_t> host_slot_counts_;
  std::map<std::string, uint32_t> host_child_slot_counts_;
  wire::TreeOptionsT tree_options_;
  QueueOwner queue_owner_;  // likewise
  Bytes resumed_records_;
  std::optional<QueueWriter> queue_writer_;
  std::optional<HeldResults> held_results_;
  std::optional<Root> root_;
  std::optional<net::LocalLinkTransport> client_transport_;
  std::optional<ClientService> clients_;       // of a resident tree
  std::optional<ClientService> step_clients_;  // of a cold launch
  std::optional<StatusServer> status_server_;
  std::optional<SigtermWatch> sigterm_watch_;
  std::optional<SlurmJobMonitor> slurm_job_;
  std::vector<std::function<void(bool)>> finish_tasks_;  // until Slurm has answered
  bool is_terminating_ = false;
  Timer stop_report_timer_{process_.scheduler};
};

}  // namespace banyan

#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>
#include <csignal>
#include <filesystem>

#include "core/admission/client_service.hpp"
#include "core/base/event_log.hpp"
#include "core/base/version.hpp"
#include "daemon/descriptor_watch.hpp"
#include "daemon/entry_points.hpp"
#include "daemon/node/exit_reporter.hpp"
#include "daemon/root/held_results.hpp"
#include "daemon/root/launcher_link.hpp"
#include "daemon/root/queue_writer.hpp"
#include "daemon/root/slurm_job_monitor.hpp"
#include "daemon/root/status_server.hpp"
#include "daemon/sigterm_watch.hpp"
#include "daemon/tree_process.hpp"
#include "net/local/local_link_transport.hpp"
#include "net/tcp/network.hpp"
#include "os/io/io.hpp"
#include "os/process/process.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "wire/broadcast_generated.h"
#include "wire/successor_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusServerDelay = 10ms;
// A blocked write of the event log delays the answer to `banyan stop` for at most this long.
constexpr Duration kStopLogTimeout = 5s;

// Callable from any thread. A root that has lost its quorum or been replaced has nothing to add.
[[noreturn]] void exit_as_deposed() { ::_exit(kLaunchFailureStatus); }

int64_t get_wall_time_ms() { return std::chrono::system_clock::now().time_since_epoch() / 1ms; }

// The other descriptors are for the nodes, and for clients that have just arrived.
size_t get_max_client_count() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur / 3;
}

// Serves one launcher: forms the tree that it specifies, and then runs its jobs. In a resident tree
// the launcher leaves once the tree has formed, and the ClientService takes the jobs.
class RootProcess {
 public:
  RootProcess(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
              spawn::ForkSockets node_sockets)
      : process_(*tree.options, TreeProcess::Role::kRoot),
        launcher_(std::in_place, process_.context, process_.scheduler, std::move(launcher_socket),
                  make_launcher_callbacks()) {
    // The first spawns do not wait for it.
    process_.scheduler.schedule_task(tree.options->is_resident ? Duration() : kStatusServerDelay,
                                     [this] { start_status_server(); });
    requests_.add_handler<wire::DetachTree>([this](const wire::DetachTree&) { detach_launcher(); });
    requests_.add_handler<wire::JobSpecT>([this](const wire::JobSpecT& spec) {
      has_reservations_ |= spec.reserves_slots;
      serve_steps();
      queue_.add_job(kColdSubmissionId, spec);
    });
    requests_.add_handler<wire::AbortJobT>([this](const wire::AbortJobT& request) {
      const std::optional<JobId> run_id = queue_.find_run_id(request.job_id);
      queue_.abort_job(request);
      if (run_id && held_results_) held_results_->abort_run(*run_id, request);
    });
    requests_.add_handler<wire::OutputWritten>([this](const wire::OutputWritten& written) {
      if (held_results_) held_results_->confirm_output(written.frame_count());
    });
    requests_.add_handler<wire::RankInput>(
        [this](const wire::RankInput& input, const Frame& frame) {
          queue_.send_input(input.job_id(), frame);
        });
    requests_.add_handler<wire::FilePart>([this](const wire::FilePart& part, const Frame& frame) {
      if (root_) process_.mesh->send_frame(part.node(), Channel::kMessage, frame);
    });
    requests_.add_handler<wire::SignalJobT>(
        [this](const wire::SignalJobT& request) { queue_.signal_job(request); });
    requests_.add_handler<wire::SuspendSubmission>([this](const wire::SuspendSubmission& request) {
      queue_.set_submission_suspended(kColdSubmissionId, request.is_suspended());
    });
    sigterm_watch_.emplace(process_.context,
                           [this] { terminate_jobs("the root daemon received SIGTERM"); });
    start_tree(tree, std::move(node_sockets));
  }

  // A candidate for the root of a resident tree. It has no launcher.
  RootProcess(const wire::SuccessorTicketT& ticket, const NodeTable& table)
      : process_(*ticket.options, TreeProcess::Role::kRoot),
        is_resident_(true),
        tree_options_(*ticket.options) {
    if (os::FileDescriptor directory(ticket.log_directory_descriptor); directory) {
      process_.event_log.get_directory().set_descriptor(std::move(directory));
    }
    Bootstrap& bootstrap = process_.bootstrap.emplace(
        process_.context, process_.monitor.get_context(), *ticket.options, ticket.key);
    const NodeIndex host_node = get_host_node(get_epoch_term(ticket.candidacy->view->epoch));
    process_.event_log.set_own_host(host_node, ticket.host);
    create_root(
        table.replace_root({bootstrap.get_network().get_endpoint(), bootstrap.get_incarnation(),
                            table.get_machine_index(host_node)}),
        *ticket.candidacy);
    watch_slurm_job(ticket.options->spawn_method);
    lock_tree_file();
    root_->recover_state([this] { create_client_service(process_.bootstrap->get_incarnation()); },
                         [this] {
                           clients_->accept_clients();
                           start_status_server();
                           watch_successor_sigterm();
                           log_event(process_.scheduler, "root_recovered", {},
                                     "the root on {} continues {} job(s)", asio::ip::host_name(),
                                     queue_.get_unfinished_jobs().size());
                         });
  }

  [[noreturn]] void run_until_exit() {
    try {
      process_.run_event_loop();
    } catch (const std::exception& error) {
      log_event(process_.scheduler, "fenced_out", {}, "the root exits: {}", error.what());
      throw;
    }
    if (!root_) {
      // Ends the spawns that are in flight.
      process_.monitor.stop_thread();
      process_.bootstrap.reset();
    }
    ::_exit(0);
  }

 private:
  // The jobs of a cold launch.
  static constexpr SubmissionId kColdSubmissionId = 1;

  // Null for the launcher of a cold launch.
  ClientService* find_client_service(SubmissionId submission_id) {
    if (clients_) return &*clients_;
    return step_clients_ && submission_id != kColdSubmissionId ? &*step_clients_ : nullptr;
  }

  JobQueue::Ports make_queue_ports() {
    return {.send_to_submitter = std::bind_front(&RootProcess::send_to_submitter, this),
            .get_wall_time_ms = &get_wall_time_ms,
            .flush_events = std::bind_front(&RootProcess::flush_event_log, this),
            .can_start_job =
                [this](SubmissionId id) {
                  const ClientService* service = find_client_service(id);
                  return !(slurm_job_ && slurm_job_->is_checking_termination()) &&
                         (service == nullptr || service->can_start_job(id));
                },
            .is_output_pending =
                [this](SubmissionId id) {
                  const ClientService* service = find_client_service(id);
                  return service != nullptr && service->is_output_pending(id);
                },
            .on_run_terminated = [this] { check_slurm_termination(); },
            .on_job_requeued =
                [this] {
                  if (clients_) clients_->stop_tree_if_idle();
                },
            .write_queue = std::bind_front(&RootProcess::write_queue, this),
            .get_host_names = std::bind_front(&RootProcess::get_host_names, this)};
  }

  void write_queue(QueueUpdate update, std::function<void(bool)> on_written) {
    if (!queue_writer_) {
      const wire::TreeDescriptionT& tree = clients_->get_description();
      // The jobs are the other tree's now, so this one must not give them results.
      const auto on_superseded = [this] { root_->shutdown.stop_subtree(); };
      queue_writer_.emplace(process_.context, process_.event_log.get_directory(),
                            QueueOwner{tree.queue_id, tree.queue_generation},
                            process_.mesh->get_view().get_term(), on_superseded);
    }
    queue_writer_->write_update(std::move(update), std::move(on_written));
  }

  void watch_slurm_job(wire::SpawnMethod spawn_method) {
    root_->control_tree.reporter.get_dispatcher().add_handler<wire::SlurmTermination>(
        [this](NodeIndex, const wire::SlurmTermination&) { check_slurm_termination(); });
    if (spawn_method != wire::SpawnMethod::Slurm) return;
    slurm_job_.emplace(
        process_.context, process_.scheduler,
        SlurmJobMonitor::Callbacks{
            .has_silent_nodes = [this] { return !process_.monitor.get_silent_nodes().empty(); },
            .on_suspension_changed =
                std::bind_front(&MonitorThread::set_nodes_suspended, &process_.monitor),
            .on_termination_checked =
                [this](bool has_ended) {
                  if (has_ended) terminate_jobs("Slurm has ended the allocation");
                  queue_.schedule_admission();
                }});
  }

  // A successor runs in the daemons' step, which also gets `scancel --signal=TERM`.
  void watch_successor_sigterm() {
    sigterm_watch_.emplace(process_.context, [this] {
      slurm_job_ ? check_slurm_termination() : terminate_jobs("the root daemon received SIGTERM");
    });
  }

  void check_slurm_termination() {
    if (slurm_job_ && (clients_ || !is_resident_)) slurm_job_->check_termination();
  }

  void terminate_jobs(const std::string& cause) {
    if (clients_) {
      clients_->stop_tree(cause, /*keeps_queue=*/true);
    } else if (is_resident_) {
      fail_launch(cause);
    } else {
      queue_.abort_all_jobs(kSignalStatusBase + SIGTERM, cause);
    }
  }

  void start_status_server() {
    status_server_.emplace(process_.context, std::bind_front(&RootProcess::collect_status, this),
                           [this] { return root_ ? &root_->ranks : nullptr; });
  }

  LauncherLink::Callbacks make_launcher_callbacks() {
    return {.on_frame = [this](const Frame& frame) { requests_.dispatch_frame(frame); },
            .on_finished = [this] { stop_tree(); },
            .on_backpressure = [this](bool is_full) { root_->jobs.set_output_paused(is_full); },
            .describe_progress = [this] { return describe_launch_progress(); },
            .flush_event_log = std::bind_front(&RootProcess::flush_event_log, this)};
  }

  std::optional<std::string> describe_launch_progress() const {
    if (!process_.bootstrap || root_ || launch_failure_) return std::nullopt;
    return process_.bootstrap->describe_progress();
  }

  void start_tree(const wire::TreeSpecT& spec, spawn::ForkSockets node_sockets) {
    is_resident_ = spec.options->is_resident;
    tree_options_ = *spec.options;
    regular_node_count_ = spec.hosts.size() - spec.options->spare_node_count;
    queue_owner_ = {spec.queue_id, spec.queue_generation};
    resumed_records_ = Bytes::copy_from(spec.resumed_records);
    process_.event_log.set_writes_held(is_resident_);
    has_event_log_ = !spec.options->event_log_path.empty();
    job_count_ = spec.job_count;
    spawn_method_ = spec.options->spawn_method;
    for (size_t index = 0; index < spec.slot_counts.size(); ++index) {
      host_slot_counts_[spec.hosts.at(index)] = spec.slot_counts[index];
    }
    for (size_t index = 0; index < spec.child_slot_counts.size(); ++index) {
      host_child_slot_counts_[spec.hosts.at(index)] = spec.child_slot_counts[index];
    }
    if (!is_resident_) {
      queue_.open_submission(
          {.submission_id = kColdSubmissionId, .launch_timeout_ms = spec.launch_timeout_ms});
    }
    try {
      process_.bootstrap.emplace(
          process_.context, process_.monitor.get_context(), spec, std::move(node_sockets),
          LaunchCallbacks{
              .on_committed = [this](const auto& table, NodeIndex) { join_tree(table); },
              .on_failed =
                  [this](const std::string& reason) { fail_launch(add_descriptor_hint(reason)); },
              .on_warning =
                  [this](const std::string& message) {
                    launcher_->send_frame(make_frame(wire::WarningT{.text = message}));
                  }});
    } catch (const std::exception& error) {
      fail_launch(error.what());
    }
  }

  void fail_launch(const std::string& reason) {
    launch_failure_ = reason;
    if (is_resident_) launcher_->send_frame(make_frame(wire::TreeFailedT{.reason = reason}));
    queue_.fail_cold_tree(reason);
  }

  // A resident root's shortage comes from its clients, and ends when some of them leave.
  void handle_descriptor_shortage(const std::string& cause, bool is_final) {
    const std::string reason = "the root on the launch host: " + cause;
    if (!root_) {
      if (launcher_ && !launch_failure_) fail_launch(reason);
      return;
    }
    if (is_resident_) return;
    if (is_final) throw std::runtime_error(cause);
    for (const JobId job_id : queue_.get_unfinished_jobs()) {
      queue_.abort_job({.job_id = job_id, .exit_status = kLaunchFailureStatus, .reason = reason});
    }
  }

  JobCoordinator::Ports complete_coordinator_ports(JobCoordinator::Ports ports) {
    ports = queue_.add_coordinator_ports(std::move(ports));
    if (is_resident_ || !has_event_log_) return ports;
    held_results_.emplace(ports.send_to_launcher);
    ports.send_to_launcher = [this, route_frame = ports.send_to_launcher](JobId run_id,
                                                                          const Frame& frame) {
      queue_.is_step(run_id) ? route_frame(run_id, frame)
                             : held_results_->route_frame(run_id, frame);
    };
    return ports;
  }

  void create_root(const std::shared_ptr<const NodeTable>& table,
                   std::optional<wire::CandidacyT> candidacy) {
    process_.join_tree(table, kRootNode,
                       {.on_fenced_out = [](FencingReason) { exit_as_deposed(); }},
                       std::move(candidacy));
    process_.mesh->set_fenced_out_handler(&exit_as_deposed);
    root_.emplace(
        *process_.mesh,
        complete_coordinator_ports(
            {.get_host_name = std::bind_front(&RootProcess::get_host_name, this),
             .get_suspects = [this] { return process_.monitor.get_suspects(); },
             .on_job_prepared = [this] { process_.monitor.end_startup(); },
             .get_statistics = [this] { return process_.get_statistics(root_->messenger); },
             .get_silent_nodes = [this] { return process_.monitor.get_silent_nodes(); },
             .get_unreachable_dead_nodes =
                 [this] { return process_.monitor.get_unreachable_dead_nodes(); },
             .needs_exit_report =
                 [this](NodeIndex node) {
                   return !have_same_addresses(*process_.mesh, node, kRootNode);
                 },
             .find_last_answer_time =
                 [this](const IndexSet& nodes) {
                   return process_.monitor.find_last_answer_time(nodes);
                 }}),
        Shutdown::Callbacks{.on_stopping = [this] { process_.stop_failure_detection(); },
                            .on_stopped = [this] { handle_tree_stopped(); }});
    process_.bootstrap->get_network().set_exit_report_handler([this](uint64_t incarnation) {
      const auto node = process_.mesh->get_node_table().find_node(incarnation);
      if (node) root_->jobs.confirm_exit(*node);
    });
    root_->fences.set_confirmation_handler(
        std::bind_front(&MonitorThread::record_confirmation, &process_.monitor));
  }

  void handle_tree_stopped() {
    log_event(process_.scheduler, "tree_stopped", {}, "the daemons have stopped");
    if (!clients_) {
      process_.event_log.flush_events();
      process_.stop_event_loop();
      return;
    }
    // This process has the last copy of the unwritten results, so it outlasts a blocked write.
    stop_report_timer_.start(kStopLogTimeout, [this] { clients_->report_tree_stopped(); });
    flush_event_log([this](bool /*is_written*/) {
      stop_report_timer_.cancel();
      clients_->send_unwritten_events([this] {
        clients_->report_tree_stopped();
        process_.stop_event_loop();
      });
    });
  }

  void join_tree(const std::shared_ptr<const NodeTable>& table) {
    create_root(table, std::nullopt);
    root_->control_tree.shortcut.set_children(process_.bootstrap->list_child_nodes(*table));
    watch_slurm_job(spawn_method_);
    process_.scheduler.schedule_task(membership::kFirstLeaseDuration / 2,
                                     [this] { process_.monitor.end_startup(); });
    process_.event_log.set_hosts(get_host_names());
    log_event(process_.scheduler, "tree_started", process_.mesh->get_all_nodes(),
              "banyan {} has its root on {}", get_version(), asio::ip::host_name());
    if (is_resident_) {
      // A successor finds no description, and ends the tree, until the records have the whole
      // queue.
      StoredQueue queue;
      queue.add_records(std::exchange(resumed_records_, {}));
      queue.move_to_tree(get_host_names(), get_wall_time_ms());
      queue_.import_queue(*root_, std::move(queue), [this, table] { start_resident_tree(*table); });
      return;
    }
    launcher_->expect_results(job_count_);
    launcher_->send_frame(make_frame(wire::PhaseEndedT{.phase = wire::Phase::TreeCommitted}));
    serve_steps();
    queue_.start_cold_tree(*root_, std::bind_front(&Bootstrap::translate_map, &*process_.bootstrap),
                           list_slot_counts(host_slot_counts_),
                           list_slot_counts(host_child_slot_counts_));
  }

  // Indexed by node.
  std::vector<uint32_t> list_slot_counts(std::map<std::string, uint32_t>& host_counts) const {
    std::vector<uint32_t> counts;
    for (const std::string& host : get_host_names()) counts.push_back(host_counts[host]);
    return counts;
  }

  wire::TreeDescriptionT make_description() {
    return {.version = std::string(get_version()),
            .root_host = asio::ip::host_name(),
            .hosts = get_host_names(),
            .slot_counts = list_slot_counts(host_slot_counts_),
            .launch_host = asio::ip::host_name(),
            .interface = tree_options_.interface,
            .first_port = tree_options_.first_port,
            .last_port = tree_options_.last_port,
            .queue_id = queue_owner_.queue_id,
            .queue_generation = queue_owner_.generation};
  }

  // A cold launch accepts clients only once its tree has formed, and a job reserves slots.
  void serve_steps() {
    if (!has_reservations_ || !root_ || step_clients_) return;
    step_clients_.emplace(
        create_client_transport(process_.mesh->get_entry(kRootNode).incarnation), *root_, queue_,
        ClientService::Ports{.max_link_count = get_max_client_count()}, make_description());
  }

  void start_resident_tree(const NodeTable& table) {
    wire::TreeDescriptionT description = make_description();
    description.spare_node_count = tree_options_.spare_node_count;
    description.regular_node_count = regular_node_count_;
    ClientService::save_description(*root_, description);
    ClientService::hold_queue(*root_);
    create_client_service(table.get_entry(kRootNode).incarnation);
    clients_->accept_clients();
    // From here on a successor may take over, and only this frame tells `banyan start` of the tree.
    launcher_->send_frame(make_frame(wire::TreeCommittedT{.key = process_.bootstrap->get_key()},
                                     encode_frame(table.get_frame())));
    // A node that answers has joined the tree and holds the description.
    root_->status.collect_status([this](const wire::TreeStatusT& status) {
      if (status.suspect_nodes.empty()) {
        end_first_leases();
      } else {
        launcher_->send_frame(make_frame(wire::TreeStartedT{}));
      }
    });
  }

  // `banyan stop` waits for a silent daemon only for as long as a regular lease lasts.
  void end_first_leases() {
    process_.monitor.end_startup();
    root_->control_tree.announcer.announce_frame(
        process_.mesh->get_all_nodes(), make_frame(wire::TreeStartedT{}), Durability::kTransient);
    root_->status.collect_status([this](const wire::TreeStatusT&) {
      launcher_->send_frame(make_frame(wire::TreeStartedT{}));
    });
  }

  Transport& create_client_transport(uint64_t incarnation) {
    client_transport_.emplace(
        process_.context, process_.bootstrap->get_key(), [this]() -> Transport& {
          return process_.bootstrap->get_network().get_transport(net::Service::kClient);
        });
    client_transport_->enable_incoming_links(incarnation);
    return *client_transport_;
  }

  void create_client_service(uint64_t incarnation) {
    clients_.emplace(
        create_client_transport(incarnation), *root_, queue_,
        ClientService::Ports{
            .collect_status = std::bind_front(&RootProcess::collect_status, this),
            .read_event_log = std::bind_front(&RootProcess::read_event_log, this),
            .set_event_hosts = std::bind_front(&EventLogWriter::set_hosts, &process_.event_log),
            .request_joins =
                [this](const Joins& joins) {
                  process_.monitor.request_joins(joins);
                  // The vectors by node grow with each join, so they never fit their old chunks.
                  if (joins.joining_nodes.empty()) os::release_free_memory();
                },
            .tree_options = tree_options_,
            .root_host = asio::ip::host_name(),
            .max_link_count = get_max_client_count(),
            .get_unwritten_events =
                std::bind_front(&EventLogWriter::get_failed_lines, &process_.event_log),
            .get_unwritten_event_bytes =
                std::bind_front(&EventLogWriter::get_unwritten_bytes, &process_.event_log)});
  }

  void flush_event_log(const EventLogWriter::FlushHandler& on_flushed) {
    process_.event_log.start_flush([this, on_flushed](bool is_written) {
      asio::post(process_.context, [on_flushed, is_written] { on_flushed(is_written); });
    });
  }

  void read_event_log(const wire::LogRequestT& request, const EventLogWriter::Reader& reader) {
    process_.event_log.read_events({request.omits_untrusted_files, request.tail_size_bytes},
                                   [this, reader](const std::string& content) {
                                     asio::post(process_.context,
                                                [reader, content] { reader(content); });
                                   });
  }

  // Lets a command distinguish a firewall's refusals from those of a tree that has ended.
  void lock_tree_file() {
    process_.event_log.lock_tree_file(process_.mesh->get_node_table().get_entry(0).incarnation);
  }

  void detach_launcher() {
    process_.event_log.set_writes_held(false);
    lock_tree_file();
    clients_->release_queue();
    process_.event_log.flush_events();
    // A caller that reads the stderr of `banyan start` waits until every copy is closed.
    ::dup2(STDOUT_FILENO, STDERR_FILENO);
    launcher_.reset();
  }

  bool has_host_names() const { return is_resident_ ? clients_.has_value() : root_.has_value(); }

  const std::string& get_host_name(NodeIndex node) const {
    return clients_ ? clients_->get_host_names().at(node) : process_.bootstrap->get_host_name(node);
  }

  std::vector<std::string> get_host_names() const {
    std::vector<std::string> hosts;
    for (const NodeIndex node : process_.mesh->get_all_nodes().to_vector()) {
      hosts.push_back(get_host_name(node));
    }
    return hosts;
  }

  void collect_status(const StatusCollector::Completion& completion) {
    const auto complete_status = [this, completion](wire::TreeStatusT status) {
      status.is_resident = is_resident_;
      status.root_host = asio::ip::host_name();
      status.root_pid = ::getpid();
      status.launcher_pid = is_resident_ ? 0 : ::getppid();
      if (has_host_names()) status.hosts = get_host_names();
      queue_.complete_status(status);
      if (clients_) clients_->complete_status(status);
      completion(std::move(status));
    };
    if (has_host_names()) {
      root_->status.collect_status(complete_status);
      return;
    }
    wire::TreeStatusT status;
    if (process_.bootstrap && !launch_failure_) {
      status.launch_progress = process_.bootstrap->describe_progress();
    }
    complete_status(std::move(status));
  }

  void send_to_submitter(SubmissionId submission_id, JobId job_id, const Frame& frame) {
    if (ClientService* service = find_client_service(submission_id)) {
      service->route_job_frame(submission_id, job_id, frame);
      return;
    }
    if (has_event_log_ && frame.type == kFrameType<wire::JobFinished> && queue_.is_idle()) {
      launcher_->send_after_log_flush(frame);
    } else {
      launcher_->send_frame(frame);
    }
  }

  void stop_tree() {
    if (clients_) {
      // A tree file at the path is that of a concurrent `banyan start`, and so is the log.
      std::error_code error;
      const auto size =
          std::filesystem::file_size(get_tree_file_path(tree_options_.event_log_path), error);
      if (error || size == 0) process_.event_log.set_writes_held(false);
      clients_->stop_tree("banyan start has exited without a tree file", /*keeps_queue=*/true);
      return;
    }
    if (root_) {
      root_->shutdown.stop_subtree();
      return;
    }
    // At once: a commit in between would leave daemons that no longer depend on their parents.
    process_.context.stop();
  }

  TreeProcess process_;
  DescriptorWatch descriptor_watch_{
      process_.scheduler, std::bind_front(&RootProcess::handle_descriptor_shortage, this)};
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
  Timer stop_report_timer_{process_.scheduler};
};

}  // namespace

int run_successor_root() {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  // In its host's session, and so its autogroup, this process would use up the CPU share of that
  // daemon's heartbeats. The leader of a process group cannot start a session.
  ::setpgid(0, ::getpgid(::getppid()));
  ::setsid();
  os::raise_descriptor_limit();
  try {
    const auto frame = decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(STDIN_FILENO))));
    const auto ticket = frame ? unpack_header<wire::SuccessorTicketT>(*frame) : std::nullopt;
    const auto table_frame = ticket ? decode_frame(frame->payload) : std::nullopt;
    const auto table = table_frame ? NodeTable::from_frame(*table_frame) : std::nullopt;
    if (!ticket || !table) {
      throw std::runtime_error("stdin does not hold a ticket; only a daemon starts this command");
    }
    // The kernel names the process after /proc/self/exe.
    ::prctl(PR_SET_NAME, "banyan");
    RootProcess(*ticket, *table).run_until_exit();
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan root: {}\n", error.what());
  }
  return kLaunchFailureStatus;
}

int run_root(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
             spawn::ForkSockets& node_sockets) {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  os::raise_descriptor_limit();
  RootProcess(std::move(launcher_socket), tree, std::move(node_sockets)).run_until_exit();
}

}  // namespace banyan

#include "daemon/root/root_daemon.hpp"

#include <asio/ip/host_name.hpp>
#include <asio/post.hpp>
#include <filesystem>

#include "core/admission/ensemble_sizes.hpp"
#include "core/base/event_log.hpp"
#include "core/base/version.hpp"
#include "daemon/node/exit_reporter.hpp"
#include "net/tcp/network.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kStatusServerDelay = 10ms;
// A blocked write of the event log delays the answer to `banyan stop` for at most this long.
constexpr Duration kStopLogTimeout = 5s;

// Callable from any thread. A root that has lost its quorum or been replaced has nothing to add.
[[noreturn]] void exit_as_deposed() { ::_exit(kLaunchFailureStatus); }

}  // namespace

int64_t RootDaemon::get_wall_time_ms() {
  return std::chrono::system_clock::now().time_since_epoch() / 1ms;
}

RootDaemon::RootDaemon(os::FileDescriptor launcher_socket, const wire::TreeSpecT& tree,
                       spawn::ForkSockets node_sockets)
    : process_(*tree.options, TreeProcess::Role::kRoot),
      launcher_(std::in_place, process_.context, process_.scheduler, std::move(launcher_socket),
                make_launcher_callbacks()) {
  // The first spawns do not wait for it.
  process_.scheduler.schedule_task(tree.options->is_resident ? Duration() : kStatusServerDelay,
                                   [this] { start_status_server(); });
  add_request_handlers();
  sigterm_watch_.emplace(process_.context,
                         [this] { terminate_jobs("the root daemon received SIGTERM"); });
  start_tree(tree, std::move(node_sockets));
}

RootDaemon::RootDaemon(const wire::SuccessorTicketT& ticket, const NodeTable& table)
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
  create_root(table.replace_root({bootstrap.get_network().get_endpoint(),
                                  bootstrap.get_incarnation(), table.get_machine_index(host_node)}),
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

void RootDaemon::run_until_exit() {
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

LauncherLink::Callbacks RootDaemon::make_launcher_callbacks() {
  return {.on_frame = [this](const Frame& frame) { requests_.dispatch_frame(frame); },
          .on_finished = [this] { stop_tree(); },
          .on_backpressure =
              [this](bool is_full) { root_->jobs.get_output_control().set_output_paused(is_full); },
          .describe_progress = [this] { return describe_launch_progress(); },
          .flush_event_log = std::bind_front(&RootDaemon::flush_event_log, this)};
}

std::optional<std::string> RootDaemon::describe_launch_progress() const {
  if (!process_.bootstrap || root_ || launch_failure_) return std::nullopt;
  return process_.bootstrap->describe_progress();
}

void RootDaemon::start_tree(const wire::TreeSpecT& spec, spawn::ForkSockets node_sockets) {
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

void RootDaemon::fail_launch(const std::string& reason) {
  launch_failure_ = reason;
  if (is_resident_) launcher_->send_frame(make_frame(wire::TreeFailedT{.reason = reason}));
  queue_.fail_cold_tree(reason);
}

// A resident root's shortage comes from its clients, and ends when some of them leave.
void RootDaemon::handle_descriptor_shortage(const std::string& cause, bool is_final) {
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

void RootDaemon::create_root(const std::shared_ptr<const NodeTable>& table,
                             std::optional<wire::CandidacyT> candidacy) {
  process_.join_tree(table, kRootNode, {.on_fenced_out = [](FencingReason) { exit_as_deposed(); }},
                     std::move(candidacy));
  process_.mesh->set_fenced_out_handler(&exit_as_deposed);
  root_.emplace(*process_.mesh,
                complete_coordinator_ports(
                    {.get_host_name = std::bind_front(&RootDaemon::get_host_name, this),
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

void RootDaemon::handle_tree_stopped() {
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

void RootDaemon::join_tree(const std::shared_ptr<const NodeTable>& table) {
  create_root(table, std::nullopt);
  root_->control_tree.shortcut.set_children(process_.bootstrap->list_child_nodes(*table));
  watch_slurm_job(spawn_method_);
  process_.scheduler.schedule_task(membership::kFirstLeaseDuration / 2,
                                   [this] { process_.monitor.end_startup(); });
  process_.event_log.set_hosts(HostNameTable(get_host_names()));
  log_event(process_.scheduler, "tree_started", process_.mesh->get_all_nodes(),
            "banyan {} has its root on {}", get_version(), asio::ip::host_name());
  if (is_resident_) {
    // A successor finds no description, and ends the tree, until the records have the whole
    // queue.
    StoredQueue queue;
    queue.add_records(std::exchange(resumed_records_, {}));
    queue.move_to_tree(get_host_names(), get_wall_time_ms());
    import_ensemble_sizes(root_->control_tree.records, queue);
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
std::vector<uint32_t> RootDaemon::list_slot_counts(
    std::map<std::string, uint32_t>& host_counts) const {
  std::vector<uint32_t> counts;
  for (const std::string& host : get_host_names()) counts.push_back(host_counts[host]);
  return counts;
}

wire::TreeDescriptionT RootDaemon::make_description() {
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

void RootDaemon::start_resident_tree(const NodeTable& table) {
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
void RootDaemon::end_first_leases() {
  process_.monitor.end_startup();
  root_->control_tree.announcer.announce_frame(
      process_.mesh->get_all_nodes(), make_frame(wire::TreeStartedT{}), Durability::kTransient);
  root_->status.collect_status([this](const wire::TreeStatusT&) {
    launcher_->send_frame(make_frame(wire::TreeStartedT{}));
  });
}

void RootDaemon::flush_event_log(const EventLogWriter::FlushHandler& on_flushed) {
  process_.event_log.start_flush([this, on_flushed](bool is_written) {
    asio::post(process_.context, [on_flushed, is_written] { on_flushed(is_written); });
  });
}

// Lets a command distinguish a firewall's refusals from those of a tree that has ended.
void RootDaemon::lock_tree_file() {
  process_.event_log.lock_tree_file(process_.mesh->get_node_table().get_entry(0).incarnation);
}

void RootDaemon::detach_launcher() {
  process_.event_log.set_writes_held(false);
  lock_tree_file();
  clients_->release_queue();
  process_.event_log.flush_events();
  // A caller that reads the stderr of `banyan start` waits until every copy is closed.
  ::dup2(STDOUT_FILENO, STDERR_FILENO);
  launcher_.reset();
}

bool RootDaemon::has_host_names() const {
  return is_resident_ ? clients_.has_value() : root_.has_value();
}

const std::string& RootDaemon::get_host_name(NodeIndex node) const {
  return clients_ ? clients_->get_host_names().get_name(node)
                  : process_.bootstrap->get_host_name(node);
}

std::vector<std::string> RootDaemon::get_host_names() const {
  std::vector<std::string> hosts;
  hosts.reserve(process_.mesh->get_all_nodes().size());
  for (const NodeIndex node : process_.mesh->get_all_nodes().to_vector()) {
    hosts.push_back(get_host_name(node));
  }
  return hosts;
}

void RootDaemon::stop_tree() {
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

}  // namespace banyan

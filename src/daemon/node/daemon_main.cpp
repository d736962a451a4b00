#include <fmt/format.h>

#include <asio/posix/stream_descriptor.hpp>
#include <csignal>

#include "core/admission/root_directory.hpp"
#include "core/join/join_coordinator.hpp"
#include "core/node.hpp"
#include "daemon/descriptor_watch.hpp"
#include "daemon/entry_points.hpp"
#include "daemon/node/exit_reporter.hpp"
#include "daemon/node/reservation_files.hpp"
#include "daemon/node/root_host.hpp"
#include "daemon/node/shared_segment.hpp"
#include "daemon/ranks/input_front_end.hpp"
#include "daemon/ranks/mpi_front_end.hpp"
#include "daemon/ranks/process_rank_host.hpp"
#include "daemon/session/rank_session_server.hpp"
#include "daemon/sigterm_watch.hpp"
#include "daemon/tree_process.hpp"
#include "net/tcp/network.hpp"
#include "os/io/file_content.hpp"
#include "os/io/installed_files.hpp"
#include "os/io/system_error.hpp"
#include "os/memory/memory_limit.hpp"
#include "os/process/describe_exception.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "os/scheduling/scheduling.hpp"
#include "os/watchdog/watchdog.hpp"
#include "wire/resident_generated.h"

namespace banyan {
namespace {

constexpr Duration kAbortDeliveryTimeout = std::chrono::milliseconds(500);

// Callable from any thread. The ranks are killed.
[[noreturn]] void exit_with_failure() { os::Watchdog::exit_daemon(kLaunchFailureStatus); }

os::Watchdog::Options make_watchdog_options(const wire::TicketT& ticket) {
  // In the other cases, starters are children of an agent or of slurmstepd. An ssh command may be a
  // wrapper that runs the starter on the same machine.
  const wire::SpawnMethod method = ticket.options->spawn_method;
  const bool do_parents_execute_starters =
      method == wire::SpawnMethod::Local || method == wire::SpawnMethod::Ssh ||
      (method == wire::SpawnMethod::Agent && ticket.options->nodes_per_host > 1);
  return {.may_descend_from_daemon = do_parents_execute_starters && !ticket.is_parent_root,
          .may_execute_starters = do_parents_execute_starters && !ticket.is_leaf};
}

std::optional<std::string> find_descriptor_shortage(size_t job_count, size_t rank_count) {
  if (os::has_descriptors_for_load(job_count + rank_count)) return std::nullopt;
  return fmt::format("the limit on open files (ulimit -Hn) is too low for {} jobs with {} ranks",
                     job_count, rank_count);
}

class Daemon {
 public:
  Daemon(os::Watchdog& watchdog, const wire::TreeOptionsT& options)
      : watchdog_(watchdog),
        lease_([&watchdog](TimePoint kill_time) { watchdog.extend_lease(kill_time); }),
        process_(options, TreeProcess::Role::kDaemon),
        watchdog_death_(process_.context, watchdog.open_death_descriptor().release()) {}

  [[noreturn]] void run_until_exit(const wire::TicketT& ticket, spawn::ForkSockets root_sockets) {
    if (const auto reason = os::check_descriptor_limit(/*rank_count=*/0)) fail_launch(*reason);
    node_environment_ = get_node_environment(ticket);
    key_ = ticket.key;
    if (ticket.options->is_resident) {
      root_host_.emplace(ticket, process_.event_log.get_directory());
      process_.event_log.open_directory();
    }
    try {
      process_.bootstrap.emplace(
          process_.context, process_.monitor.get_context(), ticket, std::move(root_sockets),
          LaunchCallbacks{.on_called_back = [this] { watchdog_.release_starter(0); },
                          .on_committed =
                              [this, host = ticket.host](const auto& table, NodeIndex self) {
                                process_.event_log.set_own_host(self, host);
                                join_tree(table, self);
                              },
                          .on_failed = [this](const std::string& reason) { fail_launch(reason); }});
      watchdog_death_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code) {
        watchdog_.exit_without_watchdog(kLaunchFailureStatus);
      });
      renew_launch_lease();
      os::get_memory_limit_bytes();  // fills its cache while OpenSSL initializes
      run_event_loop();
      if (root_host_) wait_for_hosted_roots();
    } catch (const std::exception& error) {
      fail_launch(os::describe_exception(error));
    }
    if (can_dismiss_watchdog()) watchdog_.dismiss();
    os::Watchdog::exit_daemon(0);
  }

 private:
  [[noreturn]] void fail_launch(const std::string& reason) {
    watchdog_.release_starter(kLaunchFailureStatus, reason);
    exit_with_failure();
  }

  // An exception, as when memory or threads run out, may leave any state half updated. The loop
  // then runs on only to send the cause to the root.
  void run_event_loop() {
    try {
      process_.run_event_loop();
    } catch (const std::exception& error) {
      if (!node_) throw;
      const std::string cause = os::describe_exception(error);
      abort_jobs(cause);
      process_.scheduler.schedule_task(kAbortDeliveryTimeout, &exit_with_failure);
      // The handlers that are already queued would use up the heap's reserve before the write.
      process_.mesh->flush_parent_link();
      log_fatal_error(cause);
      deliver_aborts();
    }
  }

  // The report may not reach the root. Without memory, the event may fail too.
  void log_fatal_error(const std::string& cause) {
    try {
      log_event(process_.scheduler, "fenced_out",
                IndexSet::from_indexes({process_.mesh->get_self()}), "the daemon exits: {}", cause);
    } catch (const std::bad_alloc&) {
      return;
    }
  }

  // Handlers that were queued before the report fail for the same cause, and must not end the loop.
  void deliver_aborts() {
    const TimePoint deadline = process_.scheduler.get_time() + kAbortDeliveryTimeout;
    while (true) {
      try {
        process_.run_event_loop();
        return;
      } catch (const std::exception&) {
        if (process_.scheduler.get_time() >= deadline) throw;
      }
    }
  }

  void abort_jobs(const std::string& reason) {
    for (const auto& [job_id, job] : node_->job_table.get_jobs()) {
      node_->job_runner.abort_job(job_id, kLaunchFailureStatus, reason);
    }
  }

  // The tree has stopped, so the lease only shows the watchdog that this process is not frozen.
  void wait_for_hosted_roots() {
    static constexpr std::chrono::seconds kStoppedLeaseDuration{5};
    root_host_->wait_for_roots([this] {
      watchdog_.extend_lease(std::chrono::steady_clock::now() + kStoppedLeaseDuration);
    });
  }

  void shorten_first_lease() {
    if (lease_.shorten_first_lease(process_.scheduler.get_time())) process_.monitor.end_startup();
  }

  ProcessRankHost::AddressSource make_address_source() {
    const auto verify_address = [this](NodeIndex node, std::function<void()> on_finished) {
      const NodeEntry entry = process_.mesh->get_entry(node);
      process_.bootstrap->get_network().verify_address(entry.endpoint, entry.incarnation,
                                                       std::move(on_finished));
    };
    const auto select_address = [this](NodeIndex node) {
      return process_.bootstrap->get_network().select_address(
          process_.mesh->get_entry(node).endpoint);
    };
    return {verify_address, select_address};
  }

  void start_stopping() {
    watchdog_.suppress_exit_messages();
    process_.stop_failure_detection();
    if (root_host_) root_host_->kill_other_roots(process_.mesh->get_view().get_term());
    if (root_directory_) root_directory_->report_tree_stopping();
  }

  void stop_after_output() {
    rank_host_->finish_output_files([this] { process_.stop_event_loop(); });
  }

  void handle_descriptor_shortage(const std::string& message, bool is_final) {
    if (!node_ || is_final) fail_launch(message);
    abort_jobs(message);
  }

  // Parallel exits save time only on idle CPUs, and emulated nodes may all be on one machine.
  bool can_dismiss_watchdog() const {
    return node_ && node_->job_table.get_jobs().empty() && !root_host_ &&
           process_.mesh->get_node_table().get_node_count() <= os::get_allowed_cpu_count();
  }

  // Before the commit the lease only shows the watchdog that this process is not frozen.
  void renew_launch_lease() {
    lease_.renew_before_commit(process_.scheduler.get_time());
    launch_lease_timer_.start(std::chrono::seconds(1), [this] { renew_launch_lease(); });
  }

  void join_tree(const std::shared_ptr<const NodeTable>& table, NodeIndex self) {
    renew_launch_lease();
    launch_lease_timer_.cancel();
    const std::optional<View> first_view = find_first_view(*table);
    if (first_view) lease_.revoke_first_lease();
    process_.join_tree(
        table, self,
        {.on_fenced_out =
             [this](FencingReason reason) {
               // Only a root that has declared this node dead can be waiting for it.
               if (reason != FencingReason::kDeclaredDead) watchdog_.suppress_exit_messages();
               process_.monitor.run_after_flush(&exit_with_failure);
             },
         .on_lease = [this](const membership::Lease& lease) { lease_.renew_lease(lease); },
         .on_exit_deferred = [this](Duration delay) { watchdog_.set_kill_delay(delay); },
         .start_root =
             [this](const NodeTable& current_table, const wire::CandidacyT& candidacy) {
               root_host_->start_root(current_table, candidacy);
             }});
    process_.mesh->set_fenced_out_handler(&exit_with_failure);
    const uint32_t machine_node_count =
        table->count_machine_nodes(self, first_view ? first_view->dead_nodes : IndexSet());
    const size_t store_limit_bytes = get_node_store_limit_bytes(machine_node_count);
    node_.emplace(
        *process_.mesh,
        Node::Ports{
            .create_segment = make_segment_factory(store_limit_bytes, machine_node_count - 1),
            .store_limit_bytes = store_limit_bytes,
            .backup_transport = process_.bootstrap->get_network().get_backup_transport(),
            .get_statistics = [this] { return process_.get_statistics(node_->messenger); },
            .wait_for_lease = [this] { lease_.wait_until_valid(process_.scheduler); },
            .shutdown = {.on_stopping = [this] { start_stopping(); },
                         .on_stopped = [this] { stop_after_output(); }}});
    node_->control_tree.shortcut.set_children(process_.bootstrap->list_child_nodes(*table));
    exit_reporter_.emplace(node_->control_tree, process_.bootstrap->get_network(), watchdog_);
    if (table->is_resident()) {
      process_.event_log.flush_events();  // the directory is open before `banyan start` returns
    }
    // The clients of a cold tree are the launchers of steps. A forked node has no port, and no
    // steps.
    if (net::Network& network = process_.bootstrap->get_network();
        network.get_endpoint().port != 0) {
      root_directory_.emplace(network.get_transport(net::Service::kClient), *process_.mesh);
    }
    sigterm_watch_.emplace(process_.context, [this] {
      node_->control_tree.reporter.send_report(make_frame(wire::SlurmTerminationT{}));
    });
    sessions_.emplace(process_.context, *node_);
    rank_host_.emplace(process_.context, node_->job_runner, self);
    rank_host_->set_machine_node_count(machine_node_count);
    rank_host_->set_node_environment(std::move(node_environment_));
    rank_host_->set_address_source(make_address_source());
    rank_host_->set_file_broadcaster(file_broadcaster_.emplace(*node_));
    rank_host_->add_front_end(*sessions_);
    rank_host_->add_front_end(
        mpi_front_end_.emplace(process_.context, *node_, machine_node_count,
                               process_.bootstrap->get_network().is_loopback_only()));
    rank_host_->add_front_end(
        input_front_end_.emplace(process_.context, node_->job_runner, node_->job_table));
    rank_host_->add_front_end(
        reservation_files_.emplace(*process_.mesh, node_->job_table, std::move(key_)));
    node_->job_runner.set_rank_host(*rank_host_);
    node_->job_runner.set_lease_guard(node_->wait_for_lease);
    node_->job_runner.set_capacity_check(&find_descriptor_shortage);
    node_->job_runner.set_start_handler([this, has_joined = first_view.has_value()] {
      if (has_joined) lease_.wait_until_valid(process_.scheduler);
      shorten_first_lease();
    });
    node_->control_tree.announcer.get_dispatcher().add_handler<wire::TreeStarted>(
        [this](const wire::TreeStarted&) { shorten_first_lease(); });
    if (first_view) process_.mesh->install_view(*first_view);
    process_.scheduler.schedule_task({}, [this] { watchdog_.become_subreapers(); });
  }

  os::Watchdog& watchdog_;
  membership::LeaseGuard lease_;
  NodeEnvironment node_environment_;  // until rank_host_ takes it
  std::vector<uint8_t> key_;          // until reservation_files_ takes it
  TreeProcess process_;
  Timer launch_lease_timer_{process_.scheduler};
  DescriptorWatch descriptor_watch_{process_.scheduler,
                                    std::bind_front(&Daemon::handle_descriptor_shortage, this)};
  asio::posix::stream_descriptor watchdog_death_;
  std::optional<Node> node_;
  std::optional<ExitReporter> exit_reporter_;
  std::optional<RootDirectory> root_directory_;
  std::optional<SigtermWatch> sigterm_watch_;
  std::optional<RankSessionServer> sessions_;
  std::optional<MpiFrontEnd> mpi_front_end_;
  std::optional<InputFrontEnd> input_front_end_;
  std::optional<ReservationFiles> reservation_files_;
  std::optional<FileBroadcaster> file_broadcaster_;
  std::optional<ProcessRankHost> rank_host_;
  std::optional<RootHost> root_host_;
};

[[noreturn]] void run_supervised_daemon(os::Watchdog& watchdog, const wire::TicketT& ticket,
                                        spawn::ForkSockets root_sockets) {
  try {
    // Only these trees start jobs long after their launch.
    if (ticket.options->is_resident || ticket.options->allows_missing_nodes) {
      os::open_installed_files();
    }
    Daemon(watchdog, *ticket.options).run_until_exit(ticket, std::move(root_sockets));
  } catch (const std::exception& error) {
    watchdog.release_starter(kLaunchFailureStatus, os::describe_exception(error));
    exit_with_failure();
  }
}

// Throws std::system_error.
void check_required_paths(const wire::TicketT& ticket) {
  const uint64_t checksum = os::compute_checksum(as_byte_span(ticket.host));
  for (const auto& entry : ticket.options->required_paths) {
    const auto& checksums = entry->host_checksums;
    if (!checksums.empty() && std::ranges::count(checksums, checksum) == 0) continue;
    for (const std::string& path : entry->paths) {
      os::check_result(::access(path.c_str(), X_OK),
                       fmt::format("cannot access '{}'", path).c_str());
    }
  }
}

}  // namespace

int run_forked_node(const wire::TreeSpecT& tree, spawn::ForkSockets& root_sockets) {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  os::Watchdog watchdog = os::Watchdog::start_in_caller(std::move(root_sockets.starter));
  wire::TicketT ticket;
  ticket.options = std::make_unique<wire::TreeOptionsT>(*tree.options);
  ticket.parent_endpoint = std::make_unique<Endpoint>();
  ticket.host = tree.hosts.front();
  run_supervised_daemon(watchdog, ticket, std::move(root_sockets));
}

int run_daemon() {
  try {
    std::signal(SIGPIPE, SIG_IGN);
    os::tolerate_scheduler_signals();
    const wire::TicketT ticket = read_ticket(STDIN_FILENO);
    check_required_paths(ticket);
    os::Watchdog watchdog = os::Watchdog::start(make_watchdog_options(ticket));
    run_supervised_daemon(watchdog, ticket, {});
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan daemon: {}\n", os::describe_exception(error));
  }
  return kLaunchFailureStatus;
}

}  // namespace banyan

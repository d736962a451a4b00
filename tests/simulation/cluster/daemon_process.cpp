#include "simulation/cluster/daemon_process.hpp"

#include "core/launch/daemon_launch.hpp"
#include "simulation/cluster/backup_process.hpp"
#include "simulation/cluster/multi_job_rank_host.hpp"
#include "support/heap_segment.hpp"

namespace banyan::simulation {
namespace {

class SimulatedDaemon final : public DaemonProcess {
 public:
  SimulatedDaemon(Context& context, test::SimulatedHosts& hosts, test::SimulatedProcess& process,
                  const wire::TicketT& ticket, RootStarter start_root)
      : DaemonProcess(context, hosts, process, ticket.slot),
        start_root_(std::move(start_root)),
        launch_(
            get_launch_ports(), process.get_node_entry(), ticket,
            {.on_called_back = [] {},
             .on_committed = [this](const auto& table, NodeIndex self) { join_tree(table, self); },
             .on_failed = [this](const std::string& reason) { exit_process(reason); }}) {
    renew_launch_lease();
  }

  void end_rank(JobId job_id, Rank rank, RankExit exit) override {
    if (rank_host_) rank_host_->end_rank(job_id, rank, exit);
  }

 private:
  // LeaseGuard::wait_until_valid, for a thread that is an EventLoop.
  void run_with_valid_lease(const std::function<void()>& task) {
    if (lease_.is_valid(process_.get_time())) {
      task();
      return;
    }
    context_.trace_event(TraceLevel::kRanks, "node {} blocks on its lease", self_);
    main_loop_.block_thread([this, task] { run_with_valid_lease(task); });
  }

  void enforce_lease(TimePoint expiry_time) {
    lease_expiry_time_ = expiry_time;
    watchdog_timer_.start(expiry_time + kill_delay_ - process_.get_time(), [this, expiry_time] {
      if (process_.get_time() < expiry_time + kill_delay_) {
        enforce_lease(expiry_time);
      } else {
        exit_process("its watchdog enforced the lease");
      }
    });
  }

  void renew_launch_lease() {
    lease_.renew_before_commit(process_.get_time());
    launch_lease_timer_.start(1s, [this] { renew_launch_lease(); });
  }

  void start_root(const wire::CandidacyT& candidacy) {
    if (context_.scenario.nodes_failing_root_start.contains(self_)) return;
    context_.get_scheduler().schedule_task(context_.network.draw_duration(20ms), [this, candidacy] {
      if (process_.is_alive()) add_hosted_root(start_root_(mesh_->get_node_table(), candidacy));
    });
  }

  void join_tree(const std::shared_ptr<const NodeTable>& table, NodeIndex self) {
    if (self != self_) report_violation("P1: the daemon of slot {} became node {}", self_, self);
    renew_launch_lease();
    launch_lease_timer_.cancel();
    Mesh& mesh = join_mesh(table, {.on_lease =
                                       [this](const membership::Lease& lease) {
                                         lease_.renew_lease(lease);
                                         main_loop_.unblock_thread();
                                       },
                                   .on_exit_deferred =
                                       [this](Duration delay) {
                                         kill_delay_ = delay;
                                         enforce_lease(lease_expiry_time_);
                                       },
                                   .start_root =
                                       [this](const NodeTable&, const wire::CandidacyT& candidacy) {
                                         start_root(candidacy);
                                       }});
    node_ = std::make_unique<Node>(
        mesh, Node::Ports{.create_segment = &test::create_heap_segment,
                          .backup_transport = &backup_transport_,
                          .get_statistics = [this] { return get_statistics(); },
                          .shutdown = make_shutdown_callbacks()});
    node_->control_tree.shortcut.set_children(launch_.list_child_nodes(*table));
    messenger_ = &node_->messenger;
    rank_host_ = std::make_unique<MultiJobRankHost>(
        context_, *node_, [this](const auto& task) { run_with_valid_lease(task); });
    node_->job_runner.set_rank_host(*rank_host_);
    node_->job_runner.set_start_handler([this] {
      if (lease_.shorten_first_lease(process_.get_time())) end_startup();
    });
  }

  RootStarter start_root_;
  DaemonLaunch launch_;
  Timer launch_lease_timer_{main_loop_};
  TimePoint lease_expiry_time_;
  Duration kill_delay_{};
  Timer watchdog_timer_{context_.get_scheduler()};
  membership::LeaseGuard lease_{[this](TimePoint kill_time) { enforce_lease(kill_time); }};
  ObservedTransport backup_transport_{context_, self_, main_loop_,
                                      process_.get_transport(kBackupService)};
  std::unique_ptr<Node> node_;
  std::unique_ptr<MultiJobRankHost> rank_host_;
};

}  // namespace

std::unique_ptr<DaemonProcess> start_daemon(Context& context, test::SimulatedHosts& hosts,
                                            test::SimulatedProcess& process,
                                            const wire::TicketT& ticket, RootStarter start_root) {
  return std::make_unique<SimulatedDaemon>(context, hosts, process, ticket, std::move(start_root));
}

}  // namespace banyan::simulation

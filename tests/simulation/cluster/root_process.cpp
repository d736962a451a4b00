#include "simulation/cluster/root_process.hpp"

#include "core/launch/root_launch.hpp"
#include "core/root.hpp"

namespace banyan::simulation {
namespace {

constexpr Duration kLaunchTimeout = 30s;

wire::TreeSpecT make_tree_spec(const Scenario& scenario) {
  wire::TreeSpecT spec;
  spec.launch_timeout_ms = kLaunchTimeout / 1ms;
  spec.options = std::make_unique<wire::TreeOptionsT>();
  spec.options->radix = scenario.radix;
  spec.options->spawn_delay_us = Duration(50ms).count();
  spec.options->spawn_concurrency = scenario.spawn_concurrency;
  for (NodeIndex node = 0; node < scenario.node_count; ++node) {
    spec.hosts.push_back(fmt::format("n{}", node));
  }
  return spec;
}

wire::JobSpecT make_job_spec(const Scenario& scenario) {
  wire::JobSpecT spec;
  spec.job_id = 1;
  spec.map.emplace_back(0, scenario.node_count, scenario.ranks_per_node);
  if (scenario.is_streamed) spec.fence_data = wire::FenceData::Stream;
  spec.failure_policy = wire::FailurePolicy::Continue;
  return spec;
}

class SimulatedRoot final : public RootProcess {
 public:
  SimulatedRoot(Context& context, test::SimulatedHosts& hosts)
      : RootProcess(context, hosts, context.network.add_process(), kRootNode),
        launch_(get_launch_ports(), process_.get_node_entry(), make_tree_spec(context.scenario),
                {1},
                {.on_committed = [this](const auto& table, NodeIndex) { join_tree(table); },
                 .on_failed =
                     [this](const std::string& reason) {
                       finish_job({.exit_status = kLaunchFailureStatus, .reason = reason});
                     }}) {}

  void close_launcher_socket() override {
    if (!context_.truth.job_end_time) context_.truth.job_end_time = context_.get_time();
    main_loop_.schedule_task(1ms, [this] {
      if (root_) {
        root_->shutdown.stop_subtree();
        return;
      }
      exit_process("the launcher has exited");
    });
  }

 private:
  void join_tree(const std::shared_ptr<const NodeTable>& table) {
    const auto end_startup = [this] {
      monitor_loop_.schedule_task({}, [this] { membership_->end_startup(); });
    };
    root_ = std::make_unique<Root>(
        join_mesh(table, {}),
        JobCoordinator::Ports{
            .send_to_launcher = [this](JobId, const Frame& frame) { handle_launcher_frame(frame); },
            .get_host_name = [this](NodeIndex node) { return launch_.get_host_name(node); },
            .get_suspects = [this] { return membership_->get_suspects(); },
            .on_job_prepared = end_startup,
            .get_statistics = [this] { return get_statistics(); }},
        make_shutdown_callbacks());
    messenger_ = &root_->messenger;
    main_loop_.schedule_task(kFirstLease / 2, end_startup);
    root_->jobs.submit_job(make_job_spec(context_.scenario),
                           kLaunchTimeout - (context_.get_time() - context_.start_time));
  }

  void handle_launcher_frame(const Frame& frame) {
    if (const auto result = unpack_header<wire::JobFinishedT>(frame)) finish_job(*result);
    const auto phase = unpack_header<wire::PhaseEndedT>(frame);
    if (!phase) return;
    context_.trace_event(TraceLevel::kCluster, "phase {}", phase->name);
    if (phase->name != "started") return;
    context_.truth.has_job_started = true;
    context_.notify_observers(&Observer::on_job_started);
  }

  void finish_job(const wire::JobFinishedT& result) {
    context_.trace_event(TraceLevel::kCluster, "the job ends with status {} {}", result.exit_status,
                         result.reason);
    context_.notify_observers(&Observer::on_job_finished, result);
    close_launcher_socket();
  }

  RootLaunch launch_;
  std::unique_ptr<Root> root_;
};

}  // namespace

std::unique_ptr<RootProcess> start_root(Context& context, test::SimulatedHosts& hosts) {
  return std::make_unique<SimulatedRoot>(context, hosts);
}

}  // namespace banyan::simulation

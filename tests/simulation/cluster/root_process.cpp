#include "simulation/cluster/root_process.hpp"

#include "core/launch/root_launch.hpp"
#include "core/root.hpp"

namespace banyan::simulation {
namespace {

constexpr Duration kLaunchTimeout = 30s;

std::string get_host_name(NodeIndex node) { return fmt::format("n{}", node); }

wire::TreeSpecT make_tree_spec(const Scenario& scenario) {
  wire::TreeSpecT spec;
  spec.launch_timeout_ms = kLaunchTimeout / 1ms;
  spec.options = std::make_unique<wire::TreeOptionsT>();
  spec.options->is_resident = scenario.is_resident;
  spec.options->radix = scenario.radix;
  spec.options->spawn_delay_us = Duration(50ms).count();
  spec.options->spawn_concurrency = scenario.spawn_concurrency;
  for (NodeIndex node = 0; node < scenario.node_count; ++node) {
    spec.hosts.push_back(get_host_name(node / std::max(scenario.nodes_per_machine, 1U)));
  }
  return spec;
}

wire::JobSpecT make_job_spec(const Context& job) {
  const Scenario& scenario = job.scenario;
  wire::JobSpecT spec;
  if (const auto& backup = job.jobs.front().backup) {
    spec.backup = std::make_unique<wire::BackupLocationT>(*backup);
  }
  if (scenario.is_streamed) spec.fence_data = wire::FenceData::Stream;
  if (scenario.has_default_fence) spec.fence_data = wire::FenceData::Auto;
  spec.store_limit_bytes = scenario.store_limit_bytes;
  spec.job_id = scenario.job.id;
  spec.map.emplace_back(scenario.get_job_nodes().first, scenario.get_job_nodes().size(),
                        scenario.ranks_per_node);
  spec.is_detached = scenario.is_resident;
  spec.failure_policy =
      scenario.aborts_on_failure ? wire::FailurePolicy::Abort : wire::FailurePolicy::Continue;
  if (scenario.tolerates_deaths) spec.failure_policy = wire::FailurePolicy::Tolerate;
  return spec;
}

std::string get_result_key(JobId job_id) { return fmt::format("result/{}", job_id); }

class SimulatedRoot final : public RootProcess {
 public:
  SimulatedRoot(Context& context, test::SimulatedHosts& hosts)
      : RootProcess(context, hosts, context.network.add_process(), kRootNode) {}

  void launch_tree() {
    launch_ = std::make_unique<RootLaunch>(
        get_launch_ports(), process_.get_node_entry(), make_tree_spec(context_.scenario),
        std::vector<uint8_t>{1},
        LaunchCallbacks{
            .on_committed = [this](const auto& table, NodeIndex) { handle_commit(table); },
            .on_failed =
                [this](const std::string& reason) {
                  finish_job({.job_id = 1, .exit_status = kLaunchFailureStatus, .reason = reason});
                }});
  }

  void succeed_root(const NodeTable& table, const wire::CandidacyT& candidacy) {
    join_tree(table.replace_root(process_.get_node_entry()), candidacy);
    root_->recover_state([] {},
                         [this] {
                           context_.trace_event(TraceLevel::kCluster, "the new root has recovered");
                           for (Context& job : context_.jobs) report_missed_result(job);
                           serve_clients();
                         });
  }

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
  // Clients have then moved to the new root.
  bool is_superseded() const {
    return mesh_->get_view().get_term() < context_.truth.newest_view.get_term();
  }

  void join_tree(const std::shared_ptr<const NodeTable>& table,
                 const std::optional<wire::CandidacyT>& candidacy) {
    root_ = std::make_unique<Root>(
        join_mesh(table, {}, candidacy),
        JobCoordinator::Ports{
            .send_to_launcher = [this](JobId, const Frame& frame) { handle_launcher_frame(frame); },
            .get_host_name = &get_host_name,
            .get_suspects =
                [this] {
                  const RootMembership* membership = find_root_membership();
                  return membership == nullptr ? IndexSet() : membership->get_suspects();
                },
            .on_job_prepared = [this] { end_startup(); },
            .get_statistics = [this] { return get_statistics(); },
            .get_unreachable_dead_nodes =
                [this] {
                  const RootMembership* membership = find_root_membership();
                  return membership == nullptr ? IndexSet()
                                               : membership->get_unreachable_dead_nodes();
                },
            .find_last_answer_time =
                [this](const IndexSet& nodes) {
                  const RootMembership* membership = find_root_membership();
                  return membership == nullptr ? std::nullopt
                                               : membership->find_last_answer_time(nodes);
                }},
        make_shutdown_callbacks());
    messenger_ = &root_->messenger;
    root_->fences.set_confirmation_handler([this](const IndexSet& nodes, TimePoint request_time,
                                                  const std::function<void()>& proceed) {
      if (auto* membership = find_root_membership()) {
        membership->record_confirmation(nodes, request_time,
                                        [this, proceed] { main_loop_.schedule_task({}, proceed); });
      }
    });
  }

  void handle_commit(const std::shared_ptr<const NodeTable>& table) {
    join_tree(table, std::nullopt);
    root_->control_tree.shortcut.set_children(launch_->list_child_nodes(*table));
    if (context_.scenario.is_resident) {
      end_startup();
      serve_clients();
      return;
    }
    main_loop_.schedule_task(membership::kFirstLeaseDuration / 2, [this] { end_startup(); });
    root_->jobs.submit_job(make_job_spec(context_),
                           kLaunchTimeout - (context_.get_time() - context_.start_time));
  }

  // The clients of a resident tree submit each job once, and stop the tree after the last result.
  void serve_clients() {
    if (is_superseded()) return;
    if (context_.find_end_time()) {
      close_launcher_socket();
      return;
    }
    for (Context& job : context_.jobs) {
      const TimePoint submission_time =
          job.start_time + kResidentStartDelay + job.scenario.job.submission_delay;
      if (job.get_time() < submission_time || std::exchange(job.truth.is_job_submitted, true)) {
        continue;
      }
      root_->jobs.submit_job(make_job_spec(job), kLaunchTimeout);
    }
    main_loop_.schedule_task(50ms, [this] { serve_clients(); });
  }

  void report_missed_result(Context& job) {
    if (is_superseded()) return;
    const JobId job_id = job.scenario.job.id;
    if (root_->jobs.is_running(job_id)) report_start(job);
    if (!job.truth.is_job_submitted || root_->job_table.find_job(job_id) != nullptr) return;
    if (const Frame* result = root_->control_tree.records.find_record(get_result_key(job_id))) {
      handle_launcher_frame(Frame(*result));
      return;
    }
    if (!mesh_->get_view().dead_nodes.contains(job.truth.prepared_nodes)) {
      report_violation("P1: the new root has neither job {} nor its result", job_id);
    }
    if (job.truth.prepared_nodes.empty()) {
      job.truth.is_job_submitted = false;  // the client submits it again
      return;
    }
    finish_job({.job_id = job_id,
                .exit_status = kLaunchFailureStatus,
                .reason = "the submission was lost"});
  }

  void handle_launcher_frame(const Frame& frame) {
    if (const auto result = unpack_header<wire::JobFinishedT>(frame)) finish_job(*result);
    const auto phase = unpack_header<wire::PhaseEndedT>(frame);
    if (!phase || is_superseded()) return;
    Context& job = context_.get_job(phase->job_id);
    job.trace_event(TraceLevel::kCluster, "phase {} {}", wire::EnumNamePhase(phase->phase),
                    phase->fence_label);
    if (phase->phase == wire::Phase::Started) report_start(job);
  }

  void report_start(Context& job) {
    root_->control_tree.announcer.run_after_commit([&job] {
      if (std::exchange(job.truth.has_job_started, true)) return;
      job.notify_observers(&Observer::on_job_started);
    });
  }

  void finish_job(const wire::JobFinishedT& result) {
    if (context_.scenario.is_resident) {
      root_->control_tree.records.set_record(get_result_key(result.job_id), make_frame(result));
      if (is_superseded()) return;
    }
    Context& job = context_.get_job(result.job_id);
    job.trace_event(TraceLevel::kCluster, "the job ends with status {} {}", result.exit_status,
                    result.reason);
    job.notify_observers(&Observer::on_job_finished, result);
    if (!context_.scenario.is_resident) {
      close_launcher_socket();
      return;
    }
    if (!job.truth.job_end_time) job.truth.job_end_time = job.get_time();
  }

  std::unique_ptr<RootLaunch> launch_;
  std::unique_ptr<Root> root_;
};

}  // namespace

std::unique_ptr<RootProcess> start_root(Context& context, test::SimulatedHosts& hosts) {
  auto root = std::make_unique<SimulatedRoot>(context, hosts);
  root->launch_tree();
  return root;
}

std::unique_ptr<RootProcess> start_successor(Context& context, test::SimulatedHosts& hosts,
                                             const NodeTable& table,
                                             const wire::CandidacyT& candidacy) {
  auto root = std::make_unique<SimulatedRoot>(context, hosts);
  root->succeed_root(table, candidacy);
  return root;
}

}  // namespace banyan::simulation

#include "simulation/admission/busy_simulation.hpp"

#include "core/topology/tree.hpp"
#include "simulation/admission/processes.hpp"
#include "simulation/admission/resident_simulation.hpp"

namespace banyan::simulation::admission {
namespace {

constexpr uint32_t kDefaultNodeCount = 160;
constexpr uint32_t kClientCount = 8;
constexpr size_t kEnvironmentBytes = 4000;
constexpr Duration kLoadDuration = 25s;
constexpr Duration kFaultInterval = 1s;
constexpr Duration kPauseDuration = 2s;
constexpr uint32_t kFrozenNodeCount = 6;
constexpr Duration kDeathTimeout = 10s;
constexpr Duration kProgressTimeout = 10s;
// It may not depend on how long a node has been silent.
constexpr size_t kMaxPendingAnnouncementCount = 4096;

// One `banyan run --tree` with a job of one rank.
struct SingleJobClient {
  SingleJobClient(test::SimulatedProcess& process, const NodeTable& table, JobId job_id)
      : process(process),
        connection(process, process.get_transport(test::SimulatedService::kClient),
                   table.get_entry(kRootNode), {table.get_entry(0)}),
        submitter(process, connection,
                  {.submission_id = job_id, .job_count = 1, .launch_timeout_ms = 30'000},
                  {.on_frame =
                       [this](const Frame& frame) {
                         if (auto finished = unpack_header<wire::JobFinishedT>(frame)) {
                           result = std::move(finished);
                         }
                       },
                   .on_committed = [] {}}) {
    wire::JobSpecT spec;
    spec.job_id = job_id;
    spec.map = {{0, 1, 1}};
    spec.environment = {"SHARED=1", fmt::format("JOB={}", job_id),
                        "PADDING=" + std::string(kEnvironmentBytes, 'x')};
    spec.failure_policy = wire::FailurePolicy::Abort;
    submitter.send_request(make_frame(spec));
  }

  test::SimulatedProcess& process;
  RootConnection connection;
  Submitter submitter;
  std::optional<wire::JobFinishedT> result;
};

class BusySimulation final : public Observer {
 public:
  BusySimulation(Context& context, BusyFaults faults) : context_(context), faults_(faults) {
    const uint32_t node_count = context.scenario.node_count;
    const Tree tree(node_count, context.scenario.radix);
    std::vector<NodeEntry> entries;
    for (NodeIndex node = 0; node < node_count; ++node) {
      daemons_.emplace_back(context, hosts_, context.network.add_process(), node);
      entries.push_back(daemons_.back().get_process().get_node_entry());
      // The first nodes run the jobs.
      if (node >= 2 * kClientCount && tree.get_subtree(node).size() > 1) {
        inner_nodes_.push_back(node);
      }
    }
    if (inner_nodes_.size() < kFrozenNodeCount) throw std::invalid_argument("--nodes is too small");
    table_ =
        std::make_shared<NodeTable>(context.scenario.radix, root_.get_process().get_node_entry(),
                                    entries, /*is_resident=*/true);
    checker_.slot_count = 1;
    checker_.is_order_strict = false;
    for (Daemon& daemon : daemons_) {
      daemon.join_tree(checker_, table_, SIZE_MAX, [](const auto&, const auto&) {});
    }
    root_.join_tree(checker_, table_, SIZE_MAX, std::nullopt);
  }

  void run_to_end() {
    context_.network.run_for(kResidentStartDelay);
    last_result_time_ = context_.get_time();
    for (uint32_t index = 0; index < kClientCount; ++index) {
      active_clients_.push_back(&submit_job());
    }
    run_load(kFaultInterval);
    for (uint32_t index = 0; index < kLoadDuration / kFaultInterval; ++index) {
      inject_fault(index);
      run_load(kFaultInterval);
      context_.trace_event(TraceLevel::kCluster, "{} jobs have ended; the root has sent {} bytes",
                           clients_.size() - kClientCount,
                           root_.get_process().get_counters().bytes_sent);
    }
  }

  void on_view_installed(NodeIndex node, const View& view) override {
    if (!failed_nodes_.contains(view.dead_nodes)) {
      report_violation("P4: healthy nodes {} were declared dead",
                       (view.dead_nodes - failed_nodes_).to_string());
    }
    if (node != kRootNode) known_dead_nodes_[node] = view.dead_nodes;
  }

 private:
  SingleJobClient& submit_job() {
    const JobId job_id = (clients_.size() + 1) * Checker::kJobIdStep;
    checker_.add_job({.id = job_id});
    return clients_.emplace_back(context_.network.add_process(), *table_, job_id);
  }

  void inject_fault(uint32_t index) {
    const NodeIndex node = inner_nodes_[(context_.scenario.seed + index) % inner_nodes_.size()];
    if (faults_ == BusyFaults::kPauses) {
      daemons_[node].get_process().pause_for(kPauseDuration);
    } else if (index < kFrozenNodeCount) {
      daemons_[node].get_process().pause();
      failed_nodes_.insert(node);
      checker_.set_node_failed(node);
      context_.get_scheduler().schedule_task(kDeathTimeout, [this, node] { check_death(node); });
    }
  }

  void check_death(NodeIndex dead_node) {
    for (NodeIndex node = 0; node < daemons_.size(); ++node) {
      if (!failed_nodes_.contains(node) && !known_dead_nodes_[node].contains(dead_node)) {
        report_violation("P4: node {} did not know of the death of node {} for {} s", node,
                         dead_node, to_seconds(kDeathTimeout));
      }
    }
  }

  void check_root_memory() {
    const ControlTree& tree = root_.get_control_tree();
    size_t log_bytes = 0;
    for (const LogSegment& segment : tree.records.get_log().get_segments()) {
      log_bytes += segment.header.content_size;
    }
    if (log_bytes > 4 * tree.records.get_record_bytes() + 2 * RecordStore::kLogSlackBytes ||
        tree.announcer.get_pending_count() > kMaxPendingAnnouncementCount) {
      report_violation("busy: the root keeps {} bytes of its log and {} announcements", log_bytes,
                       tree.announcer.get_pending_count());
    }
  }

  void run_load(Duration duration) {
    const TimePoint end_time = context_.get_time() + duration;
    while (context_.get_time() < end_time) {
      context_.network.run_for(5ms);
      for (SingleJobClient*& client : active_clients_) {
        if (!client->result) continue;
        if (client->result->exit_status != 0) {
          report_violation("busy: a job on a healthy node fails: {}", client->result->reason);
        }
        last_result_time_ = context_.get_time();
        client->process.crash();
        client = &submit_job();
      }
      check_root_memory();
      if (context_.get_time() > last_result_time_ + kProgressTimeout) {
        report_violation("busy: no job ends for {} s", to_seconds(kProgressTimeout));
      }
    }
    for (NodeIndex node = 0; node < daemons_.size(); ++node) {
      if (!failed_nodes_.contains(node) && !daemons_[node].get_process().is_alive()) {
        report_violation("P4: the healthy node {} has exited", node);
      }
    }
  }

  Context& context_;
  BusyFaults faults_;
  Checker checker_{context_};
  test::SimulatedHosts hosts_{context_.network};
  std::shared_ptr<const NodeTable> table_;
  ResidentRoot root_{context_, hosts_, context_.network.add_process(), kRootNode};
  std::deque<Daemon> daemons_;
  std::vector<NodeIndex> inner_nodes_;
  std::deque<SingleJobClient> clients_;
  std::vector<SingleJobClient*> active_clients_;
  TimePoint last_result_time_;
  IndexSet failed_nodes_;
  std::map<NodeIndex, IndexSet> known_dead_nodes_;
};

}  // namespace

SimulationResult run_busy_simulation(uint64_t seed, uint32_t node_count, TraceLevel trace_level,
                                     BusyFaults faults) {
  return run_resident_simulation<BusySimulation>(seed,
                                                 node_count == 0 ? kDefaultNodeCount : node_count,
                                                 trace_level, test::CostModel{}, faults);
}

}  // namespace banyan::simulation::admission

#include "simulation/admission/simulation.hpp"

#include "simulation/admission/join_command.hpp"
#include "simulation/admission/processes.hpp"
#include "simulation/admission/resident_simulation.hpp"
#include "simulation/random.hpp"

namespace banyan::simulation::admission {
namespace {

constexpr Duration kTimeout = 400s;
// Between two faults, so that each is within the fault model by itself.
constexpr Duration kFaultInterval = 7s;
// Outages may repeat only if every node answers a heartbeat in between.
constexpr Duration kMinFaultInterval = 500ms;
constexpr uint32_t kMaxFailedNodeCount = 2;
// A root that a fault has cut off has a successor within it.
constexpr Duration kReplacementTimeout = 2s;
// A client redials and completes a handshake within it.
constexpr Duration kMinOutageGap = 300ms;
// A fault comes at one of these frames, where the protocols change state.
constexpr std::array kTriggerNames{
    "JobSpec",        "JobPrepared",        "StartJob",       "JobStarted", "RankOutput",
    "OutputConsumed", "RankInput",          "InputConsumed",  "SignalJob",  "RanksFailed",
    "EndJob",         "RanksExited",        "JobDrained",     "RemoveJob",  "JobFinished",
    "LogSegment",     "LogAcknowledgement", "Receipts",       "JobRefused", "ResendOutput",
    "ReconnectLater", "RequestsCommitted",  "TreeDescription"};
constexpr std::array kChildTriggerNames{
    "SpawnRequest", "SpawnResult", "SpawnReceipt", "JobSpec",    "JobPrepared", "StartJob",
    "JobStarted",   "RanksFailed", "EndJob",       "JobDrained", "RemoveJob",   "RankOutput"};

class Simulation final : public Observer {
 public:
  Simulation(Context& context, FaultSpacing spacing, Variant variant)
      : context_(context),
        spacing_(spacing),
        has_joins_(variant == Variant::kJoins),
        random_(context.scenario.seed) {
    checker_.slot_count = draw_integer(1, 3);
    const uint32_t node_count = context.scenario.node_count;
    if (random_.draw_boolean(25)) checker_.bad_node = random_.draw_integer(node_count);
    if (random_.draw_boolean(25)) max_link_count_ = draw_integer(1, 2);
    checker_.is_order_strict = random_.draw_boolean(75);
    checker_.is_log_blocked = random_.draw_boolean(10);
    if (variant == Variant::kChildJobs) checker_.children = &child_checker_;
    start_tree();
    for (uint32_t count = draw_integer(1, 6); count > 0; --count) add_client();
    remaining_fault_count_ = draw_integer(1, 5);
    schedule_task(kResidentStartDelay, [this] { arm_fault(); });
  }

  void run_to_end() {
    // The second interval lets the root log the results that no client waits for.
    for (uint32_t complete_count = 0; complete_count < 2;) {
      context_.network.run_for(100ms);
      complete_count = is_complete() ? complete_count + 1 : 0;
      if (context_.get_time() > context_.start_time + kTimeout) {
        report_violation("queue: jobs or clients remain after {} s", to_seconds(kTimeout));
      }
    }
    for (const Client& client : clients_) {
      for (const JobScript& script : client.get_plan().jobs) {
        const wire::JobEntryT* job = find_root()->get_queue().get_ledger().find_job(script.id);
        checker_.check_recorded_result(script.id, job == nullptr ? nullptr : job->result.get());
      }
    }
    wire::TreeStatusT status;
    find_root()->get_queue().complete_status(status);
    if (std::ranges::count(status.used_slot_counts, 0U) != std::ssize(status.used_slot_counts)) {
      report_violation("queue: an idle tree has the used slots {}",
                       fmt::join(status.used_slot_counts, " "));
    }
  }

 private:
  uint32_t draw_integer(uint32_t minimum, uint32_t maximum) {
    return minimum + random_.draw_integer(maximum - minimum + 1);
  }
  Duration draw_duration(Duration maximum) { return context_.network.draw_duration(maximum); }
  void schedule_task(Duration delay, std::function<void()> task) {
    context_.get_scheduler().schedule_task(delay, std::move(task));
  }

  void start_tree() {
    std::vector<NodeEntry> entries;
    for (NodeIndex node = 0; node < context_.scenario.node_count; ++node) {
      daemons_.emplace_back(context_, hosts_, context_.network.add_process(), node);
      entries.push_back(daemons_.back().get_process().get_node_entry());
    }
    ResidentRoot& root =
        roots_.emplace_back(context_, hosts_, context_.network.add_process(), kRootNode);
    table_ =
        std::make_shared<NodeTable>(context_.scenario.radix, root.get_process().get_node_entry(),
                                    entries, /*is_resident=*/true);
    for (Daemon& daemon : daemons_) start_daemon(daemon, table_);
    host_nodes_[&root] = 0;
    daemons_.front().add_hosted_root(root);
    root.join_tree(checker_, table_, max_link_count_, std::nullopt);
  }

  void start_daemon(Daemon& daemon, const std::shared_ptr<const NodeTable>& table) {
    daemon.join_tree(checker_, table, checker_.is_order_strict ? SIZE_MAX : 1,
                     [this, &daemon](const NodeTable& host_table, const auto& candidacy) {
                       schedule_task(draw_duration(20ms), [=, this, &daemon] {
                         start_successor(daemon, host_table, candidacy);
                       });
                     });
  }

  // Some commands are killed, and some of their daemons fail before they get the table.
  void start_join() {
    const uint32_t count =
        random_.draw_boolean(15) ? 2 * context_.scenario.node_count : draw_integer(1, 3);
    context_.trace_event(TraceLevel::kCluster, "a command adds {} node(s)", count);
    std::vector<test::SimulatedProcess*> processes;
    std::vector<std::string> hosts;
    for (uint32_t index = 0; index < count; ++index) {
      processes.push_back(&context_.network.add_process());
      hosts.push_back(fmt::format("added{}", processes.back()->get_index()));
      if (random_.draw_boolean(5)) processes.back()->crash();
      if (random_.draw_boolean(3)) processes.back()->lose_machine();
    }
    JoinCommand& command =
        commands_.emplace_back(context_, *table_, processes, hosts, checker_.slot_count,
                               std::bind_front(&Simulation::start_added_daemon, this));
    if (random_.draw_boolean(15)) {
      schedule_task(draw_duration(20ms), [&command] { command.exit_process(); });
    }
  }

  void add_daemons(const NodeTable& table) {
    for (NodeIndex node = daemons_.size(); node < table.get_node_count(); ++node) {
      daemons_.emplace_back(context_, hosts_,
                            *context_.network.find_process(added_endpoints_.at(node)), node);
    }
  }

  void start_added_daemon(test::SimulatedProcess& process,
                          const std::shared_ptr<const NodeTable>& table) {
    add_daemons(*table);
    const NodeIndex node = table->find_node(process.get_incarnation()).value();
    if (&daemons_[node].get_process() != &process) {
      report_violation("join: two daemons have the index {}", node);
    }
    if (process.is_alive()) start_daemon(daemons_[node], table);
  }

  void on_view_installed(NodeIndex /*node*/, const View& view) override {
    if (!has_joins_ || view.epoch < context_.truth.newest_view.epoch) return;
    if (view.joins < joins_) report_violation("join: view {:x} reverts a join", view.epoch);
    const IndexSet promoted_nodes(
        {joins_.get_voter_end(*table_), view.joins.get_voter_end(*table_)});
    joins_ = view.joins;
    NodeIndex joining_node = joins_.get_voter_end(*table_);
    for (const NodeEntry& entry : joins_.joining_nodes) {
      added_endpoints_.emplace(joining_node++, entry.endpoint);
    }
    for (const NodeIndex node : (promoted_nodes - view.dead_nodes).to_vector()) {
      if (node >= daemons_.size() || !daemons_[node].has_log()) {
        report_violation("join: node {} is promoted without the log", node);
      }
      healthy_nodes_.insert(node);
    }
    const IndexSet lost_nodes = (healthy_nodes_ - checker_.get_failed_nodes()) & view.dead_nodes;
    if (!lost_nodes.empty()) {
      report_violation("P4: healthy nodes {} were declared dead", lost_nodes.to_string());
    }
  }

  void start_successor(Daemon& host, const NodeTable& table, const wire::CandidacyT& candidacy) {
    if (!host.get_process().is_alive()) return;
    ResidentRoot& root =
        roots_.emplace_back(context_, hosts_, context_.network.add_process(), kRootNode);
    host.add_hosted_root(root);
    host_nodes_[&root] = get_host_node(get_epoch_term(candidacy.view->epoch));
    apply_partitions();
    root.join_tree(checker_, table.replace_root(root.get_process().get_node_entry()),
                   max_link_count_, candidacy);
  }

  void add_client() {
    const bool is_detached = random_.draw_boolean(30);
    const bool is_killed = !is_detached && random_.draw_boolean(15);
    const uint32_t max_retry_count = random_.draw_boolean(40) ? draw_integer(1, 2) : 0;
    // A signal reaches only the attempt that is running.
    const bool has_signals = !is_detached && max_retry_count == 0;
    Client::Plan plan{.shape = {0, draw_integer(1, 2), draw_integer(1, checker_.slot_count)},
                      .exits_after_commit = is_detached && random_.draw_boolean(50)};
    for (uint32_t count = draw_integer(1, 6); count > 0; --count) {
      plan.jobs.push_back({.id = ++job_count_ * Checker::kJobIdStep,
                           .output_count = draw_integer(0, 60),
                           .output_size = random_.draw_boolean(20) ? 60'000U : 10U,
                           .output_interval = 1ms + draw_duration(150ms),
                           .input_count = is_detached ? 0 : draw_integer(0, 20),
                           .signal_count = has_signals ? draw_integer(0, 4) : 0,
                           .max_retry_count = max_retry_count,
                           .is_detached = is_detached,
                           .is_endless = is_killed,
                           .is_failing = random_.draw_boolean(20)});
    }
    if (checker_.children != nullptr) {
      using enum wire::FailurePolicy;
      const auto policy = std::array{Abort, Auto, Continue, Tolerate}.at(random_.draw_integer(4));
      plan.jobs.resize(std::min<size_t>(plan.jobs.size(), 2));
      for (JobScript& job : plan.jobs) {
        job.failure_policy = policy;
        job.input_count = job.signal_count = 0;
      }
    }
    Client& client = clients_.emplace_back(context_, checker_, *table_, std::move(plan));
    const Duration start_delay = kResidentStartDelay + draw_duration(15s);
    client.get_process().schedule_task(start_delay, [&client] { client.submit_jobs(); });
    if (random_.draw_boolean(25)) {
      client.get_process().schedule_task(
          start_delay + draw_duration(3s),
          [&client, duration = draw_duration(40s)] { client.stall_output(duration); });
    }
    if (!is_killed) return;
    schedule_task(start_delay + draw_duration(10s),
                  [&client, is_silent = random_.draw_boolean(50)] {
                    is_silent ? client.get_process().lose_machine() : client.get_process().crash();
                  });
  }

  ResidentRoot* find_root() {
    ResidentRoot* newest = nullptr;
    for (ResidentRoot& root : roots_) {
      if (root.is_serving() && (newest == nullptr || root.get_term() > newest->get_term())) {
        newest = &root;
      }
    }
    return newest;
  }

  bool is_complete() {
    const auto is_busy = [](Daemon& daemon) {
      return daemon.get_process().is_alive() && daemon.has_jobs();
    };
    const auto is_alive = [](Client& client) { return client.get_process().is_alive(); };
    ResidentRoot* root = find_root();
    return context_.get_time() >= stable_time_ && root != nullptr &&
           root->get_term() == context_.truth.newest_view.get_term() &&
           root->get_queue().is_idle() && std::ranges::none_of(daemons_, is_busy) &&
           std::ranges::none_of(clients_, is_alive) &&
           std::ranges::none_of(commands_, &JoinCommand::is_running) &&
           joins_.joining_nodes.empty();
  }

  void arm_fault() {
    if (remaining_fault_count_-- == 0) return;
    if (has_joins_ && random_.draw_boolean(80)) {
      fault_timer_.start(draw_duration(random_.draw_boolean(50) ? 20ms : 3000ms), [this] {
        for (uint32_t count = draw_integer(1, 2); count > 0; --count) start_join();
        fault_timer_.start(draw_duration(60ms), [this] { inject_fault("AddNodes"); });
      });
      return;
    }
    trigger_name_ = checker_.children != nullptr
                        ? kChildTriggerNames.at(random_.draw_integer(kChildTriggerNames.size()))
                        : kTriggerNames.at(random_.draw_integer(kTriggerNames.size()));
    skipped_frame_count_ = random_.draw_skewed_integer(20);
    fault_timer_.start(draw_duration(15s), [this] { inject_fault("time"); });
  }

  void on_frame_sent(std::string_view type_name) override {
    if (type_name != trigger_name_ || skipped_frame_count_-- != 0) return;
    fault_timer_.start(draw_duration(random_.draw_boolean(50) ? 3ms : 0ms),
                       [this, name = std::exchange(trigger_name_, {})] { inject_fault(name); });
  }

  void inject_fault(std::string_view trigger_name) {
    trigger_name_ = {};
    context_.result.fault_triggers.push_back(trigger_name);
    Duration duration{};
    ResidentRoot* root = find_root();
    const uint32_t kind =
        checker_.children != nullptr && random_.draw_boolean(40) ? 1 : random_.draw_integer(12);
    if (kind == 0) {
      duration = cut_off_client();
    } else if (kind == 1) {
      fail_node();
    } else if (root != nullptr && kind < 8) {
      duration = disturb_root(*root, kind - 2);
    } else if (root != nullptr && kind == 8) {
      fail_host(host_nodes_.at(root));
    } else if (root != nullptr) {
      duration = cut_off_host(host_nodes_.at(root));
    }
    stable_time_ = context_.get_time() + duration + kReplacementTimeout;
    // A crashed root is replaced at once, so the next fault may hit its successor's recovery.
    const bool is_crash = kind == 2 || kind == 3;
    schedule_task(is_crash ? Duration() : duration + draw_fault_interval(),
                  [this] { arm_fault(); });
  }

  Duration draw_fault_interval() {
    return spacing_ == FaultSpacing::kAfterRecovery ? kFaultInterval
                                                    : kMinFaultInterval + draw_duration(2s);
  }

  void fail_host(NodeIndex node) {
    if (++failed_node_count_ > kMaxFailedNodeCount) return;
    const bool is_silent = random_.draw_boolean(50);
    context_.trace_event(TraceLevel::kCluster, "FAULT {} of node {}, which hosts the root",
                         is_silent ? "loss" : "crash", node);
    checker_.set_node_failed(node);
    daemons_[node].exit_process("a fault", is_silent);
  }

  // The node still reaches its root, which the others replace.
  Duration cut_off_host(NodeIndex node) {
    const Duration duration = kToleratedOutage - draw_duration(1s);
    context_.trace_event(TraceLevel::kCluster, "FAULT outage of node {} and its root", node);
    cut_off_nodes_.insert(node);
    apply_partitions();
    schedule_task(duration, [this] { heal_partitions(); });
    return duration;
  }

  // A node's side has the roots that it hosts.
  void apply_partitions() {
    if (cut_off_nodes_.empty()) return;
    context_.network.heal_partitions();
    for (const NodeIndex node : cut_off_nodes_.to_vector()) {
      IndexSet processes = IndexSet::from_indexes({daemons_[node].get_process().get_index()});
      for (ResidentRoot& root : roots_) {
        if (host_nodes_.at(&root) == node) processes.insert(root.get_process().get_index());
      }
      context_.network.partition(processes, IndexSet({0, kMaxNodeCount}) - processes);
    }
  }

  void heal_partitions() {
    cut_off_nodes_ = {};
    context_.network.heal_partitions();
  }

  Duration disturb_root(ResidentRoot& root, uint32_t kind) {
    test::SimulatedProcess& process = root.get_process();
    context_.trace_event(TraceLevel::kCluster, "FAULT {} of the root, process {}",
                         std::array{"crash", "crash", "loss", "pause", "freeze", "reset"}.at(kind),
                         process.get_index());
    if (kind <= 2) root.exit_process("a fault", /*is_silent=*/kind == 2);
    if (kind == 5) context_.network.reset_links(process.get_index());
    if (kind != 3 && kind != 4) return {};
    const Duration duration = kind == 3 ? kToleratedOutage : 5s + draw_duration(5s);
    process.pause_for(duration);
    return duration;
  }

  Duration cut_off_client() {
    const test::ProcessIndex index =
        clients_[random_.draw_integer(clients_.size())].get_process().get_index();
    Duration delay{};
    for (uint32_t count = draw_integer(1, 8); count > 0; --count) {
      schedule_task(delay, [this, index] {
        context_.trace_event(TraceLevel::kCluster, "FAULT outage of client process {}", index);
        context_.network.isolate_process(index);
      });
      schedule_task(delay + kToleratedOutage, [this] { heal_partitions(); });
      delay += kToleratedOutage + kMinOutageGap + draw_duration(700ms);
    }
    return delay;
  }

  // A node that is cut off keeps its ranks until its lease expires.
  void fail_node() {
    if (++failed_node_count_ > kMaxFailedNodeCount) return;
    NodeIndex node = draw_integer(0, daemons_.size() - 1);
    while (node > 0 && node < context_.scenario.node_count && !daemons_[node].has_jobs()) --node;
    Daemon& daemon = daemons_[node];
    const bool is_cut_off = random_.draw_boolean(50);
    context_.trace_event(TraceLevel::kCluster, "FAULT {} of node {}",
                         is_cut_off ? "partition" : "crash", node);
    checker_.set_node_failed(node);
    if (is_cut_off) {
      cut_off_nodes_.insert(node);
      apply_partitions();
    } else {
      daemon.exit_process("a fault");
    }
  }

  Context& context_;
  FaultSpacing spacing_;
  bool has_joins_;
  Random random_;
  Checker checker_{context_};
  ChildChecker child_checker_{context_, checker_};
  test::SimulatedHosts hosts_{context_.network};
  std::shared_ptr<const NodeTable> table_;
  std::deque<Daemon> daemons_;
  std::map<NodeIndex, Endpoint> added_endpoints_;  // a later table may omit them
  std::deque<ResidentRoot> roots_;
  std::map<const ResidentRoot*, NodeIndex> host_nodes_;
  IndexSet cut_off_nodes_;
  TimePoint stable_time_;  // until then, the newest root may have state that is never committed
  std::deque<Client> clients_;
  std::deque<JoinCommand> commands_;
  Joins joins_;  // of the newest view
  IndexSet healthy_nodes_{
      {0, context_.scenario.node_count}};  // unless the checker has them as failed
  size_t max_link_count_ = SIZE_MAX;
  uint32_t job_count_ = 0;
  uint32_t remaining_fault_count_ = 0;
  uint32_t failed_node_count_ = 0;
  std::string_view trigger_name_;
  uint32_t skipped_frame_count_ = 0;
  Timer fault_timer_{context_.get_scheduler()};
};

}  // namespace

SimulationResult run_simulation(uint64_t seed, TraceLevel trace_level, FaultSpacing spacing,
                                Variant variant) {
  return run_resident_simulation<Simulation>(seed, static_cast<uint32_t>(7 + seed / 2 % 6),
                                             trace_level, std::nullopt, spacing, variant);
}

}  // namespace banyan::simulation::admission

#include "simulation/admission/join_simulation.hpp"

#include <ranges>

#include "simulation/admission/join_command.hpp"
#include "simulation/admission/processes.hpp"
#include "simulation/admission/resident_simulation.hpp"
#include "simulation/random.hpp"

namespace banyan::simulation::admission {
namespace {

class GrowingTree : public Observer {
 public:
  explicit GrowingTree(Context& context) : context_(context), random_(context.scenario.seed) {
    checker_.slot_count = 1;
    checker_.is_order_strict = false;
    std::vector<NodeEntry> entries;
    entries.reserve(context.scenario.node_count);
    for (NodeIndex node = 0; node < context.scenario.node_count; ++node) {
      entries.push_back(context.network.add_process().get_node_entry());
    }
    ResidentRoot& root = add_root(/*host_node=*/0);
    table_ = std::make_shared<NodeTable>(
        context.scenario.radix, root.get_process().get_node_entry(), entries, /*is_resident=*/true);
    for (const NodeEntry& entry : entries) {
      start_daemon(*context.network.find_process(entry.endpoint), table_);
    }
    daemons_.at(0).add_hosted_root(root);
    root.join_tree(checker_, table_, SIZE_MAX, std::nullopt);
  }

 protected:
  // Returns the daemons' processes.
  IndexSet start_join(const std::vector<std::string>& hosts) {
    std::vector<test::SimulatedProcess*> processes;
    IndexSet indexes;
    for (size_t index = 0; index < hosts.size(); ++index) {
      processes.push_back(&context_.network.add_process());
      indexes.insert(processes.back()->get_index());
    }
    commands_.emplace_back(context_, *table_, processes, hosts, checker_.slot_count,
                           std::bind_front(&GrowingTree::start_daemon, this));
    return indexes;
  }

  Client& submit_detached_job() {
    const JobScript job{.id = (clients_.size() + 1) * Checker::kJobIdStep,
                        .max_retry_count = 8,
                        .is_detached = true};
    Client& client = clients_.emplace_back(
        context_, checker_, *table_,
        Client::Plan{.jobs = {job}, .shape = {0, 1, 1}, .exits_after_commit = true});
    client.submit_jobs();
    return client;
  }

  ResidentRoot* find_root() {
    const auto root = std::ranges::find_if(std::views::reverse(roots_), &ResidentRoot::is_serving);
    return root == roots_.rend() ? nullptr : &*root;
  }

  virtual void on_root_started(ResidentRoot& /*root*/, NodeIndex /*host_node*/) {}

  Context& context_;
  Random random_;
  Checker checker_{context_};
  test::SimulatedHosts hosts_{context_.network};
  std::shared_ptr<const NodeTable> table_;  // as in the tree's files
  std::map<NodeIndex, Daemon> daemons_;
  std::deque<ResidentRoot> roots_;
  std::deque<JoinCommand> commands_;
  std::deque<Client> clients_;

 private:
  ResidentRoot& add_root(NodeIndex host_node) {
    ResidentRoot& root =
        roots_.emplace_back(context_, hosts_, context_.network.add_process(), kRootNode);
    on_root_started(root, host_node);
    return root;
  }

  void start_daemon(test::SimulatedProcess& process,
                    const std::shared_ptr<const NodeTable>& table) {
    if (table->get_node_count() > table_->get_node_count()) table_ = table;
    const NodeIndex node = table->find_node(process.get_incarnation()).value();
    const auto [entry, is_new] = daemons_.try_emplace(node, context_, hosts_, process, node);
    if (!is_new) report_violation("join: two daemons have the index {}", node);
    entry->second.join_tree(
        checker_, table, SIZE_MAX,
        [this, node](const NodeTable& host_table, const wire::CandidacyT& candidacy) {
          ResidentRoot& root = add_root(node);
          daemons_.at(node).add_hosted_root(root);
          root.join_tree(checker_, host_table.replace_root(root.get_process().get_node_entry()),
                         SIZE_MAX, candidacy);
        });
  }
};

class PartitionSimulation final : public GrowingTree {
 public:
  using GrowingTree::GrowingTree;

  void run_to_end() {
    context_.network.run_for(kResidentStartDelay);
    const uint32_t node_count = context_.scenario.node_count;
    // The root's side has its host, any share of the other nodes, and most or few of the new ones.
    root_side_ = IndexSet::from_indexes({0, roots_.front().get_process().get_index()});
    const uint32_t old_percent = random_.draw_integer(60);
    for (NodeIndex node = 1; node < node_count; ++node) {
      if (random_.draw_boolean(old_percent)) root_side_.insert(node);
    }
    const uint32_t new_percent = random_.draw_boolean(70) ? 90 : 10;
    const std::vector<std::string> hosts(1 + random_.draw_integer(2 * node_count), "new");
    for (const test::ProcessIndex process : start_join(hosts).to_vector()) {
      if (random_.draw_boolean(new_percent)) root_side_.insert(process);
    }
    while (daemons_.size() == node_count) context_.network.run_for(std::chrono::microseconds(100));
    const Duration partition_delay = context_.network.draw_duration(45ms);
    for (Duration time{}; time < partition_delay + 20ms; time += 1ms) {
      if (time % 4ms == 0ms) root_side_.insert(submit_detached_job().get_process().get_index());
      if (time >= partition_delay && !is_partitioned_) start_partition();
      context_.network.run_for(1ms);
    }
    commands_.back().exit_process();
    // Without its root, that side may elect another one.
    context_.network.run_for(context_.network.draw_duration(2s));
    if (random_.draw_boolean(50)) roots_.front().exit_process("a fault");
    for (Client& client : clients_) client.get_process().crash();
    context_.network.run_for(25s);
    check_outcome();
  }

 private:
  void start_partition() {
    context_.trace_event(TraceLevel::kCluster, "FAULT partition of processes {}",
                         root_side_.to_string());
    is_partitioned_ = true;
    for (const auto& [node, daemon] : daemons_) checker_.set_node_failed(node);
    apply_partition();
  }

  void apply_partition() {
    context_.network.heal_partitions();
    context_.network.partition(root_side_, IndexSet({0, kMaxNodeCount}) - root_side_);
  }

  void on_root_started(ResidentRoot& root, NodeIndex host_node) override {
    if (!root_side_.contains(daemons_.at(host_node).get_process().get_index())) return;
    root_side_.insert(root.get_process().get_index());
    if (is_partitioned_) apply_partition();
  }

  void check_outcome() {
    std::set<bool> sides;
    for (auto& [node, daemon] : daemons_) {
      test::SimulatedProcess& process = daemon.get_process();
      if (process.is_alive()) sides.insert(root_side_.contains(process.get_index()));
    }
    if (sides.size() > 1) report_violation("join: both sides of the partition continue");
    ResidentRoot* root = find_root();
    context_.result.has_job_started = root != nullptr;
    if (root == nullptr) return;
    for (const Client& client : clients_) {
      const JobId job_id = client.get_plan().jobs.front().id;
      if (checker_.is_committed(job_id) &&
          root->get_queue().get_ledger().find_job(job_id) == nullptr) {
        report_violation("join: the confirmed job {:x} is lost", job_id);
      }
    }
  }

  IndexSet root_side_;  // processes
  bool is_partitioned_ = false;
};

class ChurnSimulation final : public GrowingTree {
 public:
  ChurnSimulation(Context& context, uint32_t join_count)
      : GrowingTree(context), join_count_(join_count) {}

  void run_to_end() {
    context_.network.run_for(kResidentStartDelay);
    std::vector<NodeIndex> nodes_by_host = IndexSet({0, context_.scenario.node_count}).to_vector();
    for (uint32_t index = 0; index < join_count_; ++index) {
      if (index % kJoinsPerJob == 0) submit_detached_job();
      const size_t host = random_.draw_integer(nodes_by_host.size());
      const NodeIndex node = nodes_by_host[host];
      checker_.set_node_failed(node);
      daemons_.at(node).exit_process("a fault");
      wait_until([&] { return context_.truth.newest_view.dead_nodes.contains(node); }, 2s,
                 "the crash is not declared");
      start_join({fmt::format("n{}", host)});
      // The command's search may have to pass a lost root.
      wait_until([&] { return !commands_.back().is_running(); }, 1s, "the join has not ended");
      nodes_by_host[host] = commands_.back().get_result().value().first_node;
      check_tree(nodes_by_host);
    }
    wait_until([&] { return find_root() != nullptr && find_root()->get_queue().is_idle(); }, 20s,
               "jobs remain");
    for (const Client& client : clients_) {
      const JobId job_id = client.get_plan().jobs.front().id;
      const wire::JobEntryT* job = find_root()->get_queue().get_ledger().find_job(job_id);
      checker_.check_recorded_result(job_id, job == nullptr ? nullptr : job->result.get());
    }
  }

 private:
  static constexpr uint32_t kJoinsPerJob = 25;

  void wait_until(const std::function<bool()>& condition, Duration timeout, const char* failure) {
    for (const TimePoint deadline = context_.get_time() + timeout; !condition();) {
      if (context_.get_time() > deadline) {
        report_violation("join: {} after {} s", failure, to_seconds(timeout));
      }
      context_.network.run_for(2ms);
    }
  }

  void check_tree(const std::vector<NodeIndex>& nodes_by_host) {
    const View& view = context_.truth.newest_view;
    for (const NodeIndex node : nodes_by_host) {
      if (view.dead_nodes.contains(node) || !daemons_.at(node).get_process().is_alive()) {
        report_violation("P4: the healthy node {} is lost", node);
      }
    }
    // One per host, the description, and those of jobs.
    const size_t record_count = find_root()->get_control_tree().records.get_records().size();
    if (record_count > nodes_by_host.size() + 4 * clients_.size() + 16) {
      report_violation("join: the root keeps {} records", record_count);
    }
  }

  uint32_t join_count_;
};

}  // namespace

SimulationResult run_join_partition(uint64_t seed, TraceLevel trace_level) {
  return run_resident_simulation<PartitionSimulation>(seed, static_cast<uint32_t>(2 + seed / 2 % 6),
                                                      trace_level, std::nullopt);
}

SimulationResult run_join_churn(uint64_t seed, uint32_t join_count, TraceLevel trace_level) {
  constexpr uint32_t kDefaultJoinCount = 100;
  return run_resident_simulation<ChurnSimulation>(seed, static_cast<uint32_t>(3 + seed / 2 % 18),
                                                  trace_level, std::nullopt,
                                                  join_count == 0 ? kDefaultJoinCount : join_count);
}

}  // namespace banyan::simulation::admission

// The daemons, roots and clients of the admission simulation.
#pragma once

#include "core/admission/client_service.hpp"
#include "core/admission/root_directory.hpp"
#include "core/admission/submitter.hpp"
#include "simulation/admission/scripted_ranks.hpp"
#include "simulation/admission/spawning_ranks.hpp"
#include "simulation/cluster/tree_process.hpp"

namespace banyan::simulation::admission {

class Daemon final : public TreeProcess {
 public:
  using RootStarter = decltype(MembershipCallbacks::start_root);
  using TreeProcess::TreeProcess;

  // The node refuses a job beyond max_job_count.
  void join_tree(Checker& checker, const std::shared_ptr<const NodeTable>& table,
                 size_t max_job_count, RootStarter start_root);
  const NodeTable& get_node_table() const { return mesh_->get_node_table(); }
  bool has_log() const {
    return node_ && node_->control_tree.records.get_log().get_summary().first_index != 0;
  }
  bool has_jobs() const { return node_ && !node_->job_table.get_jobs().empty(); }

 private:
  std::optional<Node> node_;
  std::optional<RootDirectory> directory_;
  std::unique_ptr<RankHost> ranks_;
};

// Mirrors src/daemon/root/root_daemon.hpp.
class ResidentRoot final : public TreeProcess {
 public:
  struct Store {
    QueueWriterSet::WriteFunction write_update;  // on_result may run on any scheduler
    std::function<void(const Event&)> on_event;
    StoredQueue resumed_queue;  // for the first root
  };

  using TreeProcess::TreeProcess;

  // Before join_tree. Without it the queue ends with the tree.
  void set_store(Store store) { store_ = std::move(store); }
  void stop_tree_keeping_queue() {
    main_loop_.schedule_task({}, [this] { clients_->stop_tree("a test", /*keeps_queue=*/true); });
  }
  void join_tree(Checker& checker, const std::shared_ptr<const NodeTable>& table,
                 size_t max_link_count, const std::optional<wire::CandidacyT>& candidacy);
  bool is_serving() const { return is_serving_ && process_.is_alive(); }
  Term get_term() const { return mesh_->get_view().get_term(); }
  JobQueue& get_queue() { return *queue_; }
  const ControlTree& get_control_tree() const { return root_->control_tree; }

 private:
  void request_joins(const Joins& joins);
  void flush_events(Checker& checker, const std::function<void(bool)>& on_flushed);

  QueueWriterSet::WriteFunction make_queue_writer();

  Store store_;
  std::vector<Event> unwritten_events_;
  ObservedTransport client_transport_{context_, kRootNode, main_loop_,
                                      process_.get_transport(test::SimulatedService::kClient)};
  std::optional<JobQueue> queue_;
  std::optional<Root> root_;
  std::optional<ClientService> clients_;
  bool is_serving_ = false;
};

std::vector<NodeEntry> list_nodes(const NodeTable& table);

// One `banyan run --tree`.
class Client {
 public:
  struct Plan {
    std::vector<JobScript> jobs;
    wire::MapBlock shape;
    bool exits_after_commit = false;  // --no-wait
  };

  Client(Context& context, Checker& checker, const NodeTable& table, Plan plan);

  void submit_jobs();
  void stall_output(Duration duration);
  const Plan& get_plan() const { return plan_; }
  test::SimulatedProcess& get_process() { return process_; }

 private:
  struct Progress {
    uint32_t input_count = 0;
    size_t unconsumed_bytes = 0;
    uint32_t signal_count = 0;
  };

  void handle_frame(const Frame& frame);
  void feed_job(JobId job_id);

  Context& context_;
  Checker& checker_;
  Plan plan_;
  test::SimulatedProcess& process_;
  RootConnection connection_;
  std::optional<Submitter> submitter_;
  std::map<JobId, Progress> unfinished_jobs_;
};

}  // namespace banyan::simulation::admission

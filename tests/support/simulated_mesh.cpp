#include "support/simulated_mesh.hpp"

#include <stdexcept>

namespace banyan::test {
namespace {

// One node's share of the cluster's scheduler, which can be paused or stopped.
class PausableScheduler : public Scheduler {
 public:
  explicit PausableScheduler(Scheduler& base) : base_(base) {}

  TimePoint get_time() const override { return base_.get_time(); }

  TaskId schedule_task(Duration delay, std::function<void()> task) override {
    tasks_.emplace(++last_task_id_, std::move(task));
    base_.schedule_task(delay, [this, task_id = last_task_id_] {
      due_tasks_.push_back(task_id);
      run_due_tasks();
    });
    return last_task_id_;
  }

  void cancel_task(TaskId task_id) override { tasks_.erase(task_id); }

  void pause_tasks(Duration duration) {
    resume_time_ = std::max(resume_time_, get_time() + duration);
    base_.schedule_task(duration, [this] { run_due_tasks(); });
  }

  void stop_tasks() { resume_time_ = TimePoint::max(); }
  bool is_stopped() const { return resume_time_ == TimePoint::max(); }

 private:
  void run_due_tasks() {
    while (!due_tasks_.empty() && get_time() >= resume_time_) {
      const auto task = tasks_.extract(due_tasks_.front());
      due_tasks_.pop_front();
      if (task) task.mapped()();
    }
  }

  Scheduler& base_;
  TimePoint resume_time_;
  TaskId last_task_id_ = 0;
  std::unordered_map<TaskId, std::function<void()>> tasks_;
  std::deque<TaskId> due_tasks_;
};

}  // namespace

class SimulatedMeshCluster::Member : public PausableScheduler, public Mesh {
 public:
  Member(SimulatedMeshCluster& cluster, const std::shared_ptr<const NodeTable>& table,
         NodeIndex self)
      : PausableScheduler(cluster.scheduler_), Mesh(*this, table, self), cluster_(cluster) {}

  void send_frame(NodeIndex peer, Channel channel, Frame frame) override {
    if (peer == get_self()) throw std::logic_error("send_frame: peer is the sender");
    if (get_encoded_size(frame) > kMaxFrameSize) {
      throw std::logic_error("send_frame: frame exceeds kMaxFrameSize");
    }
    if (is_stopped() || get_view().dead_nodes.contains(peer)) return;
    ++traffic_.frame_count;
    traffic_.byte_count += get_encoded_size(frame);
    const NodeTable& table = get_node_table();
    if (table.get_machine_index(peer) != table.get_machine_index(get_self())) {
      traffic_.remote_byte_count += get_encoded_size(frame);
    }
    Member& receiver = peer == kRootNode
                           ? *cluster_.members_.at(table.get_node_count() + get_view().get_term())
                           : cluster_.get_member(peer);
    Link& link = links_[{&receiver, channel}];
    link.arrival_time = std::max(link.arrival_time, get_time() + cluster_.draw_delay());
    receiver.schedule_task(link.arrival_time - get_time(), [this, &link, &receiver,
                                                            epoch = get_view().epoch,
                                                            frame = std::move(frame)] {
      link.is_cut = link.is_cut || (is_stopped() && cluster_.random_() % 4 == 0);
      if (link.is_cut) return;
      receiver.receive_frame(
          get_self(), *std::ranges::lower_bound(cluster_.views_, epoch, {}, &View::epoch), frame);
    });
  }

  void open_channel(NodeIndex /*peer*/, Channel /*channel*/) override {}
  Traffic get_traffic() const { return traffic_; }

 private:
  struct Link {
    TimePoint arrival_time;
    bool is_cut = false;
  };

  void receive_frame(NodeIndex sender, const View& sender_view, const Frame& frame) {
    install_view(sender_view);
    if (get_view().dead_nodes.contains(sender)) return;
    if (sender == kRootNode && sender_view.get_term() != get_view().get_term()) return;
    if (!get_dispatcher().dispatch_frame({sender, sender_view.epoch, sender_view.dead_nodes.size()},
                                         frame)) {
      throw std::logic_error("receive_frame: frame is malformed or has no handler");
    }
  }

  SimulatedMeshCluster& cluster_;
  std::map<std::pair<const Member*, Channel>, Link> links_;
  Traffic traffic_;
};

SimulatedMeshCluster::SimulatedMeshCluster(const Options& options)
    : options_(options), random_(options.seed) {
  std::vector<NodeEntry> entries;
  entries.reserve(options.node_count);
  for (NodeIndex node = 0; node < options.node_count; ++node) {
    entries.push_back({.incarnation = node + 1, .machine_index = node / options.nodes_per_machine});
  }
  const auto launch_end = entries.end() - options.joining_node_count;
  const NodeTable table(options.radix, NodeEntry{}, {entries.begin(), launch_end},
                        options.is_resident);
  table_ = std::make_shared<NodeTable>(
      launch_end == entries.end() ? table : table.append_nodes({launch_end, entries.end()}));
  for (NodeIndex node = 0; node < options.node_count; ++node) {
    members_.push_back(std::make_unique<Member>(*this, table_, node));
  }
  members_.push_back(std::make_unique<Member>(*this, table_, kRootNode));
}

SimulatedMeshCluster::~SimulatedMeshCluster() = default;

SimulatedMeshCluster::Member& SimulatedMeshCluster::get_member(NodeIndex node) {
  return node == kRootNode ? *members_.back() : *members_.at(node);
}

Mesh& SimulatedMeshCluster::get_mesh(NodeIndex node) { return get_member(node); }

SimulatedMeshCluster::Traffic SimulatedMeshCluster::get_sent_traffic(NodeIndex node) {
  return get_member(node).get_traffic();
}

void SimulatedMeshCluster::pause_node(NodeIndex node, Duration duration) {
  get_member(node).pause_tasks(duration);
}

void SimulatedMeshCluster::silence_node(NodeIndex node) { get_member(node).stop_tasks(); }

bool SimulatedMeshCluster::is_silent(NodeIndex node) { return get_member(node).is_stopped(); }

Duration SimulatedMeshCluster::draw_delay() {
  const auto spread = static_cast<uint64_t>((options_.max_delay - options_.min_delay).count());
  return options_.min_delay + Duration(random_() % (spread + 1));
}

View& SimulatedMeshCluster::add_view() {
  View& view = views_.emplace_back(views_.back());
  ++view.epoch;
  return view;
}

void SimulatedMeshCluster::declare_dead(const IndexSet& nodes) {
  View& view = add_view();
  view.dead_nodes |= nodes;
  view.bypassed_nodes = view.bypassed_nodes - nodes;
  publish_view();
}

void SimulatedMeshCluster::set_bypassed_nodes(const IndexSet& nodes) {
  View& view = add_view();
  view.bypassed_nodes = nodes - view.dead_nodes;
  publish_view();
}

void SimulatedMeshCluster::promote_nodes() {
  add_view().joins.promoted_count = options_.joining_node_count;
  publish_view();
}

Mesh& SimulatedMeshCluster::replace_root() {
  silence_node(kRootNode);
  return *members_.emplace_back(std::make_unique<Member>(*this, table_, kRootNode));
}

void SimulatedMeshCluster::publish_successor() {
  View& view = add_view();
  view.epoch = get_first_epoch(view.get_term() + 1);
  publish_view();
}

void SimulatedMeshCluster::publish_view() {
  const View& view = views_.back();
  members_.back()->install_view(view);
  for (const auto& member : members_) {
    member->schedule_task(10 * draw_delay(), [&view, &mesh = *member] { mesh.install_view(view); });
  }
}

}  // namespace banyan::test

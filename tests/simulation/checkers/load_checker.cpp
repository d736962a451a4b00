#include <cmath>

#include "core/topology/tree.hpp"
#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class LoadChecker final : public Observer {
 public:
  explicit LoadChecker(Context& context) : context_(context), scenario_(context.scenario) {}

  void on_view_installed(NodeIndex node, const View& view) override {
    if (node != kRootNode) return;
    if (view.is_flat) {
      has_flat_view_ = true;
      if (scenario_.node_count - view.dead_nodes.size() <= kMaxFlatNodeCount) return;
      report_violation("LOAD: view {:x} makes over {} nodes children of the root", view.epoch,
                       kMaxFlatNodeCount);
    }
    const Tree tree(scenario_.node_count, scenario_.radix, view.dead_nodes, view.bypassed_nodes);
    const auto depth =
        static_cast<uint32_t>(std::log(scenario_.node_count) / std::log(scenario_.radix)) + 1;
    for (std::vector<NodeIndex> nodes{kRootNode}; !nodes.empty();) {
      const NodeIndex parent = nodes.back();
      nodes.pop_back();
      const std::vector<NodeIndex> children = tree.get_children(parent);
      if (children.size() > (scenario_.radix + 1) * depth) {
        report_violation("LOAD: {} has {} children in view {:x}", describe_node(parent),
                         children.size(), view.epoch);
      }
      nodes.insert(nodes.end(), children.begin(), children.end());
    }
  }

  void on_tick() override {
    if (!scenario_.costs || has_flat_view_ || context_.find_end_time()) return;
    for (test::ProcessIndex index = 0; index < context_.network.get_process_count(); ++index) {
      const test::SimulatedProcess& process = context_.network.get_process(index);
      // The kernel of a paused process accepts links, and nothing closes them.
      if (process.is_paused()) continue;
      const size_t link_count = process.get_open_link_count();
      if (link_count > max_link_count_ + kTraceStep) {
        max_link_count_ = link_count;
        context_.trace_event(TraceLevel::kCluster, "process {} has {} links", index, link_count);
      }
      if (link_count > scenario_.max_link_count) {
        report_violation("LOAD: process {} has {} links", index, link_count);
      }
    }
  }

 private:
  static constexpr uint32_t kMaxFlatNodeCount = 2048;
  static constexpr size_t kTraceStep = 64;

  Context& context_;
  const Scenario& scenario_;
  bool has_flat_view_ = false;
  size_t max_link_count_ = 0;
};

}  // namespace

std::unique_ptr<Observer> make_load_checker(Context& context) {
  return std::make_unique<LoadChecker>(context);
}

}  // namespace banyan::simulation

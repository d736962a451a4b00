#include "simulation/growth.hpp"

#include <malloc.h>

#include "simulation/simulation.hpp"

namespace banyan::simulation {
namespace {

constexpr uint32_t kDefaultNodeCount = 16000;
constexpr uint32_t kSizeRatio = 8;
// One more level of a tree or digit of a route can double a cost.
constexpr double kMaxGrowth = 2.5;
// As at a million ranks, the table does not fit. A node that reserves it gets a range per owner.
constexpr size_t kStoreLimitBytes = size_t{3} << 19;
// Smaller figures depend on timing.
constexpr double kNegligibleBytes = 200;

struct Figure {
  double value = 0;
  double allowance = 0;  // may be added to the value at the smaller size
};
using Figures = std::map<std::string, Figure>;

size_t get_heap_bytes() {
  const struct mallinfo2 info = ::mallinfo2();
  return info.uordblks + info.hblkhd;
}

class CostRecorder final : public Observer {
 public:
  CostRecorder(Context& context, Figures& figures)
      : context_(context), figures_(figures), sent_bytes_(context.scenario.node_count) {}

  // The state of the fence is then largest.
  void on_rank_completed(Rank /*rank*/) override {
    if (std::exchange(has_completed_rank_, true)) return;
    raise_figure("heap bytes, mean", static_cast<double>(get_heap_bytes() - initial_heap_bytes_) /
                                         context_.scenario.node_count);
  }

  void on_bytes_sent(NodeIndex node, std::string_view type_name, size_t size_bytes) override {
    if (type_name == "NodeColumns") return;
    // Heartbeats depend on the job's duration.
    if (type_name.starts_with("Membership")) {
      raise_figure(fmt::format("{} bytes, largest", type_name), static_cast<double>(size_bytes));
      return;
    }
    bytes_by_type_[type_name] += size_bytes;
    // These describe a subtree's part of the node table.
    if (node >= sent_bytes_.size() || type_name == "LaunchProgress") return;
    sent_bytes_[node] += size_bytes;
  }

  void on_job_finished(const wire::JobFinishedT& /*result*/) override {
    const double node_count = context_.scenario.node_count;
    for (const auto& [type_name, size_bytes] : bytes_by_type_) {
      figures_[fmt::format("{} bytes, mean", type_name)] = {
          static_cast<double>(size_bytes) / node_count, kNegligibleBytes};
    }
    raise_figure("sent bytes, maximum", static_cast<double>(std::ranges::max(sent_bytes_)));
    // The root and the backup come first. The backup has a link from each node.
    for (test::ProcessIndex index = 0; index < context_.network.get_process_count(); ++index) {
      if (index == 1) continue;
      const test::ProcessCounters& counters = context_.network.get_process(index).get_counters();
      const auto link_count = static_cast<double>(counters.links_opened + counters.links_accepted);
      figures_["links, mean"].value += link_count / node_count;
      raise_figure("links, maximum", link_count);
    }
  }

 private:
  void raise_figure(const std::string& name, double value) {
    figures_[name].value = std::max(figures_[name].value, value);
  }

  Context& context_;
  Figures& figures_;
  bool has_completed_rank_ = false;
  size_t initial_heap_bytes_ = get_heap_bytes();
  std::vector<size_t> sent_bytes_;  // by node
  std::map<std::string_view, size_t> bytes_by_type_;
};

SimulationResult measure_job(uint64_t seed, uint32_t node_count, Figures& figures) {
  Scenario scenario{.seed = seed, .node_count = node_count, .radix = 8, .spawn_concurrency = 1};
  scenario.is_streamed = true;
  scenario.store_limit_bytes = kStoreLimitBytes;
  scenario.workload = {
      .round_count = 1, .max_subset_count = 0, .max_value_size = 2048, .has_only_puts = true};
  return run_simulation(scenario, TraceLevel::kNone, [&](Context& context) {
    context.truth.has_only_pauses = false;  // disables the fixed limit on links
    return std::make_unique<CostRecorder>(context, figures);
  });
}

}  // namespace

SimulationResult run_growth_simulation(uint64_t seed, uint32_t node_count) {
  if (node_count == 0) node_count = kDefaultNodeCount;
  const uint32_t small_node_count = std::max(node_count / kSizeRatio, 1U);
  Figures small_figures;
  Figures figures;
  SimulationResult result = measure_job(seed, small_node_count, small_figures);
  if (result.violation.empty()) result = measure_job(seed, node_count, figures);
  fmt::print("{:36}{:>10}{:>10}\n", "Per node, at a node count of", small_node_count, node_count);
  for (const auto& [name, figure] : figures) {
    const double small_value = small_figures[name].value;
    fmt::print("{:36}{:10.0f}{:10.0f}\n", name, small_value, figure.value);
    if (figure.value > kMaxGrowth * (small_value + figure.allowance)) {
      result.violation +=
          fmt::format("growth of {} from {:.0f} to {:.0f}. ", name, small_value, figure.value);
    }
  }
  return result;
}

}  // namespace banyan::simulation

#include "simulation/checkers/checkers.hpp"

namespace banyan::simulation {
namespace {

class PauseChecker final : public Observer {
 public:
  explicit PauseChecker(Context& context) : context_(context), truth_(context.truth) {}

  void on_view_installed(NodeIndex /*node*/, const View& view) override {
    if (!truth_.has_only_pauses || !truth_.must_job_continue() || view.dead_nodes.empty()) return;
    report_violation("P5: nodes {} were declared dead after pauses only",
                     view.dead_nodes.to_string());
  }

  void on_route_link_used() override { ++route_link_count_; }

  void on_process_ended(NodeIndex node, const wire::Statistics& statistics) override {
    if (!truth_.has_only_pauses || truth_.may_launch_fail) return;
    if (statistics.resent_messages() != 0) {
      report_violation("P5: {} resent {} messages after pauses only", describe_node(node),
                       statistics.resent_messages());
    }
    link_count_ += statistics.connections_opened();
    const uint64_t process_count = context_.scenario.node_count + 1;
    uint64_t limit = route_link_count_ + kMaxLinksPerJob * process_count;
    for (const Outage& pause : truth_.outages) {
      limit += kMaxLinksPerPause * process_count + kMaxDialsPerPausedProcess * pause.nodes.size();
    }
    if (link_count_ > limit) {
      report_violation("P5: over {} connections were opened during {} pauses", limit,
                       truth_.outages.size());
    }
  }

 private:
  // On average per process, besides one dial for each link of the message routes.
  static constexpr uint64_t kMaxLinksPerJob = 22;
  static constexpr uint64_t kMaxLinksPerPause = 4;           // for a bypass, pings and a candidate
  static constexpr uint64_t kMaxDialsPerPausedProcess = 24;  // four watchers, twice a second

  uint64_t route_link_count_ = 0;
  uint64_t link_count_ = 0;
  Context& context_;
  const GroundTruth& truth_;
};

}  // namespace

std::unique_ptr<Observer> make_pause_checker(Context& context) {
  return std::make_unique<PauseChecker>(context);
}

}  // namespace banyan::simulation

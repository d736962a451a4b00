#include "simulation/faults/fault_injector.hpp"

namespace banyan::simulation {
namespace {

using Event = Trigger::Event;

class FaultScheduler final : public Observer {
 public:
  FaultScheduler(Context& context, Cluster& cluster)
      : context_(context), faults_(context.scenario.faults), injector_(context, cluster) {
    if (is_active_) {
      fire_triggers(Event::kFirstSpawn);
      return;
    }
    context.get_scheduler().schedule_task(kResidentStartDelay, [this] {
      is_active_ = true;
      fire_triggers(Event::kFirstSpawn);
    });
  }

  void on_job_started() override { fire_triggers(Event::kJobStarted); }

  void on_frame_sent(std::string_view type_name) override {
    if (!is_active_) return;
    FrameType& type =
        frame_types_.try_emplace(type_name, FrameType{frame_types_.size()}).first->second;
    const uint32_t frame_index = type.frame_count++;
    for (size_t index = 0; index < faults_.size(); ++index) {
      const Trigger& trigger = faults_[index].trigger;
      if (trigger.event == Event::kFrameSent && trigger.frame_index == frame_index &&
          (trigger.frame_name.empty() ? trigger.type_index == type.index
                                      : trigger.frame_name == type_name)) {
        schedule_fault(index, type_name);
      }
    }
  }

  void on_fence_returned(Rank rank, Status status, const IndexSet& /*lost_ranks*/) override {
    const auto& outages = context_.truth.outages;
    if (status != Status::kOk || outages.empty() || context_.get_time() < outages.back().end_time ||
        !outages.back().nodes.contains(context_.scenario.get_node(rank))) {
      return;
    }
    // An earlier entry may belong to a fence that the root decided before the outage.
    if (entry_times_[rank] >= outages.back().end_time &&
        !std::exchange(has_fence_after_outage_, true)) {
      fire_triggers(Event::kFenceAfterOutage);
    }
  }

  void on_fence_entered(Rank rank, const FenceName& /*name*/) override {
    entry_times_[rank] = context_.get_time();
  }

  void on_view_installed(NodeIndex node, const View& view) override {
    if (node == kRootNode) injector_.handle_verdict(view);
  }

 private:
  struct FrameType {
    size_t index;  // in the order of first appearance
    uint32_t frame_count = 0;
  };

  void fire_triggers(Event event) {
    for (size_t index = 0; index < faults_.size(); ++index) {
      if (faults_[index].trigger.event == event) schedule_fault(index, "time");
    }
  }

  void schedule_fault(size_t index, std::string_view trigger_name) {
    context_.get_scheduler().schedule_task(faults_[index].trigger.delay, [=, this] {
      context_.trace_event(TraceLevel::kCluster, "fault {} is triggered by {}", index,
                           trigger_name);
      context_.result.fault_triggers.push_back(trigger_name);
      injector_.inject_fault(faults_[index]);
      if (index + 1 < faults_.size() && faults_[index + 1].trigger.event == Event::kPreviousFault) {
        schedule_fault(index + 1, "time");
      }
    });
  }

  Context& context_;
  const std::vector<Fault>& faults_;
  FaultInjector injector_;
  std::map<Rank, TimePoint> entry_times_;
  bool has_fence_after_outage_ = false;
  bool is_active_ = !context_.scenario.is_resident;
  std::unordered_map<std::string_view, FrameType> frame_types_;
};

}  // namespace

std::unique_ptr<Observer> make_fault_scheduler(Context& context, Cluster& cluster) {
  return std::make_unique<FaultScheduler>(context, cluster);
}

}  // namespace banyan::simulation

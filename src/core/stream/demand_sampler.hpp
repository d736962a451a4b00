// Learns whether a stream's readers need the whole table, before they have paid much for misses.
//
// Past misses say nothing about later ones. But a job's nodes are alike, and a few readers that
// have the machines to themselves are many times as fast as all together. A reader is busy once it
// scans, has had its free misses, or has cost a part of the table. On a few sampled nodes, a few of
// the busy readers are never held, and their demand goes to the root (DemandEstimator):
//
//   up    DemandSample    Busy: the node has a busy reader
//   down  DemandProbe     many nodes have one, so the misses of all other readers are held
//   up    DemandSample    Heavy: if the node's active readers are like them, the table is cheaper;
//                         or Light: they have stopped missing, or need it only on their gateway
//   down  DemandEstimate  all nodes pull the table, or readers are expected to need this much
//   up    DemandSample    Pulling: the node pulls the table by itself. If many do, all then do
//
// A hold also ends after a timeout. A stream whose readers are not busy sends none of these.
#pragma once

#include <functional>

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"
#include "core/stream/demand_meter.hpp"
#include "core/stream/record_fetcher.hpp"
#include "core/stream/stream_plan.hpp"

namespace banyan {

class DemandSampler {
 public:
  struct Callbacks {
    std::function<void(bool is_holding)> on_hold_changed;
    // The readers have been held for so long that the table will probably be pulled.
    std::function<void()> on_long_hold;
  };

  // `plan` and `meter` must outlive the sampler. shares_gateway: the gateway of this node's
  // group can pull the table for several nodes.
  DemandSampler(ControlTree& tree, const Job& job, const StreamPlan& plan, const DemandMeter& meter,
                bool shares_gateway, Callbacks callbacks);

  // fence_duration is the only measure of the machine's load so far.
  void set_fence_duration(Duration fence_duration);
  // `demand` includes the miss. May wrap `completion`. Returns whether the caller must pass the
  // miss to hold_miss.
  bool record_miss(Rank reader, const wire::ReaderDemand& demand, bool is_scanning,
                   FetchCompletion& completion);
  // start_fetch runs when the hold ends.
  void hold_miss(std::function<void()> start_fetch) {
    held_misses_.push_back(std::move(start_fetch));
  }
  bool is_holding() const { return is_holding_; }
  void handle_probe();
  void handle_estimate();
  // This node has started to pull the table by itself. May be repeated.
  void report_pulling();

 private:
  bool is_busy(const wire::ReaderDemand& demand) const;
  void add_active_reader(Rank reader);
  void add_busy_reader(Rank reader);
  void check_sample();
  void start_hold(Duration min_timeout, Duration max_timeout);
  void schedule_idle_check();
  void end_sample(wire::DemandLevel level, const wire::ReaderDemand& demand = {});
  void report_sample(wire::DemandLevel level, const wire::ReaderDemand& demand = {});
  void release_misses();

  ControlTree& tree_;
  const StreamPlan& plan_;
  const DemandMeter& meter_;
  Callbacks callbacks_;
  uint32_t reader_count_;
  bool is_sampled_node_;
  bool shares_gateway_;
  bool is_sampling_;  // on a sampled node, until it is heavy or light
  std::vector<Rank> sampled_readers_;
  uint32_t pending_miss_count_ = 0;  // of those
  bool has_reported_pulling_ = false;
  std::optional<TimePoint> probe_time_;
  IndexSet busy_readers_;
  IndexSet active_readers_;  // busy or nearly so; only on a sampled node
  bool is_holding_ = false;
  bool has_held_ = false;
  bool has_estimate_ = false;
  std::vector<std::function<void()>> held_misses_;
  std::optional<TimePoint> first_miss_time_;
  Duration idle_interval_{};
  Timer idle_timer_;
  Timer hold_timer_;
  Timer long_hold_timer_;
};

}  // namespace banyan

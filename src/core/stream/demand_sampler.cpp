#include "core/stream/demand_sampler.hpp"

#include <xxhash.h>

#include "core/stream/demand_estimator.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// The misses before a hold may waste this fraction of the table's cost.
constexpr size_t kTablesPerBusyCost = 8;
// Readers that have come this far probably continue. And the slowest machine decides, which pays
// more for misses, relative to the table, than a typical one (journal/read-patterns.md).
constexpr size_t kHeavyCostPercent = 60;
// Enough to show a minority of heavy readers, and few enough to be almost as fast as one.
constexpr size_t kSampledReaderCount = 8;
// A reader with this share of a busy one's misses is assumed to continue like the sampled ones.
constexpr uint64_t kActiveDemandPercent = 75;
// A node holds its readers ahead of the probe once this fraction of them is busy.
constexpr uint32_t kReadersPerBusyReader = 4;
// Below the 1 s by which silent nodes may delay a get.
constexpr Duration kMinHoldTimeout = 700ms;
constexpr Duration kMaxChainSampleTime = kMinHoldTimeout * 3 / 4;
constexpr Duration kMinProbeTimeout = 50ms;
// A hold may take this multiple of the time in which the readers became busy, up to a limit.
constexpr int kHoldTimeoutFactor = 2;
constexpr Duration kMaxHoldTimeout = 2s;
constexpr Duration kLongHoldTime = 100ms;
constexpr Duration kMinIdleInterval = 10ms;
constexpr Duration kMaxIdleInterval = 100ms;
constexpr int kIdleIntervalsPerFence = 4;

// The nodes form ranges of equal size, each with one sampled node at a pseudorandom position.
bool is_sampled_node(const StreamPlan& plan, NodeIndex self) {
  const uint32_t node_count = plan.nodes.size();
  const uint32_t sample_count = get_sample_count(node_count);
  const uint32_t position = (plan.nodes & IndexSet({0, self})).size();
  const uint32_t range_index = ((position + 1) * sample_count - 1) / node_count;
  const uint32_t first = range_index * node_count / sample_count;
  const uint32_t end = (range_index + 1) * node_count / sample_count;
  const uint64_t hash = XXH3_64bits_withSeed(&first, sizeof first, plan.id.sequence);
  return position == first + hash % (end - first);
}

}  // namespace

DemandSampler::DemandSampler(ControlTree& tree, const Job& job, const StreamPlan& plan,
                             const DemandMeter& meter, bool shares_gateway, Callbacks callbacks)
    : tree_(tree),
      plan_(plan),
      meter_(meter),
      callbacks_(std::move(callbacks)),
      reader_count_(job.local_ranks.size()),
      is_sampled_node_(is_sampled_node(plan, tree.mesh.get_self())),
      shares_gateway_(shares_gateway),
      is_sampling_(is_sampled_node_),
      idle_timer_(tree.mesh.get_scheduler()),
      hold_timer_(tree.mesh.get_scheduler()),
      long_hold_timer_(tree.mesh.get_scheduler()) {}

void DemandSampler::set_fence_duration(Duration fence_duration) {
  idle_interval_ =
      std::clamp(fence_duration / kIdleIntervalsPerFence, kMinIdleInterval, kMaxIdleInterval);
}

bool DemandSampler::record_miss(Rank reader, const wire::ReaderDemand& demand, bool is_scanning,
                                FetchCompletion& completion) {
  if (!first_miss_time_) first_miss_time_ = tree_.mesh.get_scheduler().get_time();
  if (!plan_.can_store_table || has_estimate_) return false;
  // A hold stops most readers of a uniform job just before they are busy.
  const wire::ReaderDemand raised_demand{demand.miss_count() * 100 / kActiveDemandPercent,
                                         demand.read_ahead_bytes()};
  if (is_sampling_ && (is_scanning || is_busy(raised_demand))) add_active_reader(reader);
  if (is_scanning || is_busy(demand)) add_busy_reader(reader);
  if (!is_sampling_ || std::ranges::count(sampled_readers_, reader) == 0) return is_holding_;
  ++pending_miss_count_;
  completion = [this, completion = std::move(completion)](const RecordCopies& copies) {
    --pending_miss_count_;
    completion(copies);
  };
  if (is_scanning || demand.miss_count() > kFreeMissCount) check_sample();
  return false;
}

// The sample has the active readers with the lowest hashes, because the first to miss are often a
// node's leaders.
void DemandSampler::add_active_reader(Rank reader) {
  if (active_readers_.contains(reader)) return;
  active_readers_.insert(reader);
  sampled_readers_.push_back(reader);
  std::ranges::sort(sampled_readers_, {},
                    [](Rank rank) { return XXH3_64bits(&rank, sizeof rank); });
  if (sampled_readers_.size() > kSampledReaderCount) sampled_readers_.pop_back();
}

// For a few readers per node the table on their gateway may suffice. If the sample takes long to
// show more, no demand is expected, so that such readers soon make their gateways pull the table.
void DemandSampler::check_sample() {
  const MissCost cost = meter_.project_cost(sampled_readers_, active_readers_.size());
  const size_t threshold = plan_.get_transfer_cost() / 100 * kHeavyCostPercent;
  if (cost.get_total_bytes() < threshold) return;
  if (!shares_gateway_ || !cost.is_latency_bound() || cost.get_local_bytes() >= threshold) {
    end_sample(wire::DemandLevel::Heavy);
  } else if (probe_time_ &&
             tree_.mesh.get_scheduler().get_time() - *probe_time_ >= kMaxChainSampleTime) {
    end_sample(wire::DemandLevel::Light);
  }
}

bool DemandSampler::is_busy(const wire::ReaderDemand& demand) const {
  return demand.miss_count() > kFreeMissCount ||
         meter_.project_cost(demand, reader_count_).get_total_bytes() >=
             plan_.get_transfer_cost() / kTablesPerBusyCost;
}

void DemandSampler::add_busy_reader(Rank reader) {
  if (is_sampling_ && busy_readers_.empty()) {
    report_sample(wire::DemandLevel::Busy);
    if (probe_time_) schedule_idle_check();
  }
  busy_readers_.insert(reader);
  // The load of many busy readers would delay the probe.
  if (!has_held_ && busy_readers_.size() > 1 &&
      busy_readers_.size() * kReadersPerBusyReader >= reader_count_) {
    start_hold(kMinProbeTimeout, kMinHoldTimeout);
  }
}

void DemandSampler::handle_probe() {
  probe_time_ = tree_.mesh.get_scheduler().get_time();
  if (is_sampling_ && !busy_readers_.empty()) schedule_idle_check();
  // A node's only reader is about as fast as a sampled one.
  if (reader_count_ == 1 || !plan_.can_store_table) return;
  start_hold(kMinHoldTimeout, kMaxHoldTimeout);
  long_hold_timer_.start(kLongHoldTime, callbacks_.on_long_hold);
}

void DemandSampler::start_hold(Duration min_timeout, Duration max_timeout) {
  const TimePoint now = tree_.mesh.get_scheduler().get_time();
  const Duration busy_time = now - first_miss_time_.value_or(now);
  hold_timer_.start(std::clamp(kHoldTimeoutFactor * busy_time, min_timeout, max_timeout),
                    [this] { release_misses(); });
  has_held_ = true;
  if (!std::exchange(is_holding_, true)) callbacks_.on_hold_changed(true);
}

void DemandSampler::handle_estimate() {
  has_estimate_ = true;
  is_sampling_ = false;
  idle_timer_.cancel();
  release_misses();
}

// A sampled reader may only lack a CPU while others of its node still miss.
void DemandSampler::schedule_idle_check() {
  const bool was_waiting = pending_miss_count_ > 0;
  idle_timer_.start(idle_interval_, [this, was_waiting, miss_count = meter_.get_miss_count()] {
    if (was_waiting || miss_count != meter_.get_miss_count()) {
      schedule_idle_check();
    } else {
      end_sample(wire::DemandLevel::Light, meter_.get_mean_demand(sampled_readers_));
    }
  });
}

void DemandSampler::end_sample(wire::DemandLevel level, const wire::ReaderDemand& demand) {
  is_sampling_ = false;
  idle_timer_.cancel();
  report_sample(level, demand);
}

void DemandSampler::report_pulling() {
  if (is_sampled_node_ && !std::exchange(has_reported_pulling_, true)) {
    report_sample(wire::DemandLevel::Pulling);
  }
}

void DemandSampler::report_sample(wire::DemandLevel level, const wire::ReaderDemand& demand) {
  tree_.reporter.send_report(make_frame(wire::DemandSampleT{.id = encode_fence_id(plan_.id),
                                                            .nodes = plan_.nodes.to_wire(),
                                                            .demand = demand,
                                                            .level = level}));
}

void DemandSampler::release_misses() {
  if (!std::exchange(is_holding_, false)) return;
  hold_timer_.cancel();
  long_hold_timer_.cancel();
  callbacks_.on_hold_changed(false);
  for (const std::function<void()>& start_fetch : std::exchange(held_misses_, {})) start_fetch();
}

}  // namespace banyan

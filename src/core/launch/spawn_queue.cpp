#include "core/launch/spawn_queue.hpp"

#include <algorithm>

namespace banyan {
namespace {

using namespace std::chrono_literals;

// A child is overdue after kOverdueFactor times the mean callback latency.
constexpr int kOverdueFactor = 4;
constexpr Duration kMinOverdueTimeout = 100ms;
constexpr Duration kInitialOverdueTimeout = 1s;
// Bounds the delay of a healthy host's slots after two of its spawns have hung.
constexpr Duration kHoldTimeout = 5s;

uint32_t get_concurrency(const wire::TreeOptionsT& options) {
  // One step starts all hosts.
  if (options.spawn_method == wire::SpawnMethod::Slurm) return kMaxNodeCount;
  if (options.spawn_concurrency != 0) return options.spawn_concurrency;
  // By default sshd starts to drop connections when 10 are unauthenticated (MaxStartups).
  if (options.spawn_method == wire::SpawnMethod::Ssh && options.nodes_per_host > 1) return 8;
  // Without latency to overlap, a spawn is mostly its parent's CPU time: a narrow tree spreads it.
  const bool has_high_latency =
      options.spawn_method == wire::SpawnMethod::Ssh || options.spawn_delay_us != 0;
  return has_high_latency ? 64 : 8;
}

}  // namespace

SpawnQueue::SpawnQueue(Scheduler& scheduler, const wire::TreeOptionsT& options,
                       std::function<void(IndexRange)> start_child,
                       const HostSlotFinder& find_host_slots)
    : scheduler_(scheduler),
      concurrency_(get_concurrency(options)),
      is_flat_(options.spawn_method == wire::SpawnMethod::Slurm),
      spawn_delay_(options.spawn_delay_us),
      start_child_(std::move(start_child)),
      find_host_slots_(find_host_slots),
      planner_(concurrency_, find_host_slots),
      timer_(scheduler) {}

void SpawnQueue::add_slots(IndexRange slots, const IndexSet& direct_slots,
                           Duration callback_latency) {
  if (callback_latency > Duration::zero()) record_callback_latency(callback_latency);
  if (is_flat_) {
    planner_.add_direct_slots(IndexSet(slots));
  } else {
    planner_.add_direct_slots(direct_slots);
    const IndexSet other_slots = IndexSet(slots) - direct_slots;
    for (const IndexRange range : other_slots.get_ranges()) planner_.add_slots(range);
  }
  update_spawns();
}

void SpawnQueue::add_orphaned_slots(IndexRange slots) {
  planner_.add_slots(slots);
  schedule_update();
}

void SpawnQueue::add_direct_slots(const IndexSet& slots) {
  planner_.add_direct_slots(slots);
  schedule_update();
}

std::optional<IndexRange> SpawnQueue::accept_callback(SlotIndex slot) {
  const auto entry = started_spawns_.extract(slot);
  if (!entry) return std::nullopt;
  const Spawn& spawn = entry.mapped();
  IndexRange subtree = spawn.subtree;
  if (spawn.is_overdue) {
    --overdue_count_;
    subtree.end = planner_.take_prefix({slot + 1 + spawn.held_slots.size(), subtree.end});
  }
  record_callback_latency(scheduler_.get_time() - spawn.child_start_time);
  schedule_update();
  return subtree;
}

void SpawnQueue::remove_spawn(SlotIndex slot) {
  Spawn& spawn = started_spawns_.at(slot);
  release_reservation(spawn);
  planner_.add_direct_slots(IndexSet(spawn.held_slots));
  started_spawns_.erase(slot);
  --overdue_count_;
  schedule_update();
}

IndexSet SpawnQueue::abandon_slots(IndexRange slots) {
  const IndexSet started_slots = get_slots_awaiting_callback() & IndexSet(slots);
  for (const SlotIndex slot : started_slots.to_vector()) remove_spawn(slot);
  std::erase_if(delayed_spawns_, [&](const Spawn& spawn) {
    const bool is_abandoned = slots.contains(spawn.subtree.first);
    if (is_abandoned) planner_.add_slots(spawn.subtree);
    return is_abandoned;
  });
  return started_slots | withdraw_slots(slots);
}

void SpawnQueue::set_callbacks_deferred(bool are_deferred) {
  are_callbacks_deferred_ = are_deferred;
  schedule_update();
}

IndexSet SpawnQueue::get_slots_awaiting_callback() const {
  IndexSet slots;
  for (const auto& [slot, spawn] : started_spawns_) slots.insert(slot);
  return slots;
}

Duration SpawnQueue::get_mean_callback_latency() const {
  return latency_count_ == 0 ? Duration::zero() : latency_sum_ / latency_count_;
}

// Starts at most one child, so that callbacks are answered between spawns.
void SpawnQueue::update_spawns() {
  for (auto& [slot, spawn] : started_spawns_) {
    if (get_release_time(spawn) > scheduler_.get_time()) continue;
    planner_.add_slots(std::exchange(spawn.held_slots, {}));
    release_reservation(spawn);
  }
  while (can_begin_spawn()) begin_spawn();
  if (!delayed_spawns_.empty() &&
      delayed_spawns_.front().child_start_time <= scheduler_.get_time()) {
    const IndexRange subtree = delayed_spawns_.front().subtree;
    delayed_spawns_.pop_front();
    started_spawns_.emplace(subtree.first, Spawn{subtree, scheduler_.get_time()});
    if (can_begin_spawn()) begin_spawn();
    start_child_(subtree);
  }
  schedule_update();
}

void SpawnQueue::schedule_update() {
  const TimePoint now = scheduler_.get_time();
  TimePoint due_time = can_begin_spawn() ? now : TimePoint::max();
  if (!delayed_spawns_.empty()) {
    due_time = std::min(due_time, delayed_spawns_.front().child_start_time);
  }
  for (const auto& [slot, spawn] : started_spawns_) {
    due_time = std::min(due_time, get_release_time(spawn));
  }
  if (due_time == TimePoint::max()) {
    timer_.cancel();
    return;
  }
  timer_.start(std::max(due_time - now, Duration::zero()), [this] { update_spawns(); });
}

bool SpawnQueue::can_begin_spawn() const {
  size_t in_flight_count = delayed_spawns_.size();
  if (spawn_delay_ == Duration::zero()) in_flight_count += started_spawns_.size() - overdue_count_;
  return !is_stopped_ && !planner_.empty() && in_flight_count < concurrency_;
}

void SpawnQueue::begin_spawn() {
  // An overestimate, as after one slow host, would cost whole rounds.
  const Duration start_latency = std::min(min_latency_, spawn_delay_);
  delayed_spawns_.push_back(
      {planner_.take_subtree({spawn_delay_, start_latency}), scheduler_.get_time() + spawn_delay_});
}

void SpawnQueue::release_reservation(Spawn& spawn) {
  if (std::exchange(spawn.is_overdue, true)) return;
  ++overdue_count_;
  const auto [slot, end] = spawn.subtree;
  if (const IndexRange host = find_host_slots_(slot); host.first < slot) {
    spawn.held_slots = {slot + 1, std::min(host.end, end)};
  }
  planner_.release_slots({slot + 1 + spawn.held_slots.size(), end});
}

TimePoint SpawnQueue::get_release_time(const Spawn& spawn) const {
  if (are_callbacks_deferred_) return TimePoint::max();
  if (!spawn.is_overdue) return spawn.child_start_time + get_overdue_timeout();
  return spawn.held_slots.size() == 0 ? TimePoint::max() : spawn.child_start_time + kHoldTimeout;
}

Duration SpawnQueue::get_overdue_timeout() const {
  if (latency_count_ == 0) return kInitialOverdueTimeout;
  return std::max(kMinOverdueTimeout, kOverdueFactor * get_mean_callback_latency());
}

void SpawnQueue::record_callback_latency(Duration latency) {
  // One slow host must not delay the release of the slots that are reserved for the next.
  if (latency_count_ != 0) latency = std::min(latency, get_overdue_timeout());
  min_latency_ = latency_count_ == 0 ? latency : std::min(min_latency_, latency);
  latency_sum_ += latency;
  ++latency_count_;
}

}  // namespace banyan

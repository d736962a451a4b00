#include "core/launch/root_launch.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>
#include <unordered_set>

#include "core/launch/callback_list.hpp"
#include "core/launch/failure_message.hpp"
#include "core/launch/host_name.hpp"
#include "core/topology/incarnation.hpp"
#include "core/topology/job_map.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxHostRangeCount = 16;
// Callbacks have ceased this long after the last. Only then is a daemon evicted or a host omitted.
constexpr Duration kCallbackSilence = std::chrono::milliseconds(800);
// Once all but this fraction of the nodes have daemons, the other hosts get the time of two spawns,
// in these bounds. After that, spares replace them as soon as they suffice.
constexpr uint32_t kNodesPerLateNode = 100;
constexpr Duration kMinReplacementDelay = std::chrono::milliseconds(300);
constexpr Duration kMaxReplacementDelay = std::chrono::milliseconds(800);
// The hosts that the launch waits for are named this long after the last callback or failure.
constexpr std::chrono::seconds kStallWarningDelay{4};
// A failed launch waits this long at most for the root's pending spawns, to name all that fail.
constexpr std::chrono::milliseconds kFailureCollectionTimeout{500};

wire::TicketT make_ticket_template(const wire::TreeOptionsT& options,
                                   const std::vector<uint8_t>& key, uint64_t root_incarnation) {
  wire::TicketT ticket;
  ticket.first_incarnation_prefix = get_incarnation_prefix(root_incarnation) + 1;
  ticket.version = BANYAN_VERSION;
  ticket.key = key;
  ticket.options = std::make_unique<wire::TreeOptionsT>(options);
  return ticket;
}

}  // namespace

RootLaunch::RootLaunch(const LaunchPorts& ports, const NodeEntry& self,
                       const wire::TreeSpecT& tree_spec, const std::vector<uint8_t>& key,
                       LaunchCallbacks callbacks)
    : SpawnTree(ports, self, make_ticket_template(*tree_spec.options, key, self.incarnation)),
      self_(self),
      callbacks_(std::move(callbacks)),
      slot_count_(static_cast<uint32_t>(tree_spec.hosts.size())),
      timeout_timer_(ports.scheduler),
      omission_timer_(ports.scheduler),
      replacement_timer_(ports.scheduler),
      silence_timer_(ports.scheduler),
      stall_timer_(ports.scheduler),
      failure_timer_(ports.scheduler) {
  if (!get_options().is_resident) {
    retry_node_count_ =
        tree_spec.slot_counts.size() - std::ranges::count(tree_spec.slot_counts, 0U);
  }
  if (const uint64_t timeout_ms = tree_spec.launch_timeout_ms) {
    timeout_timer_.start(std::chrono::milliseconds(timeout_ms),
                         [this, timeout_ms] { handle_timeout(timeout_ms); });
    // The other half of the timeout remains for the start of the ranks.
    if (get_options().allows_missing_nodes) {
      omission_timer_.start(std::chrono::milliseconds(timeout_ms / 2), [this] { on_progress({}); });
    }
  }
  restart_stall_timer();
  start_subtree(0, tree_spec.hosts, Duration::zero());
}

void RootLaunch::on_progress(wire::LaunchProgressT progress) {
  if (is_joining_) return;  // the tree finds out about further failures
  insert_entries(entries_, progress);
  for (const auto& failure : progress.failures) record_failure(failure->slot, failure->cause);
  if (fatal_slot_) {
    fail_when_spawns_end();
    return;
  }
  respawn_slots(progress);
  if (!progress.callbacks.empty()) {
    restart_stall_timer();
    if (tolerates_failures()) silence_timer_.start(kCallbackSilence, [this] { on_progress({}); });
  }
  update_replacement_timer();
  commit_when_confirmed();
}

// Later callbacks do not restart the timer, so slow hosts that trickle in are replaced too.
void RootLaunch::update_replacement_timer() {
  if (get_options().spare_node_count == 0) return;
  const uint32_t min_daemon_count = get_node_count() - get_node_count() / kNodesPerLateNode;
  const bool had_most_daemons =
      std::exchange(has_most_daemons_, entries_.size() >= min_daemon_count);
  if (had_most_daemons || !has_most_daemons_) return;
  const Duration spawn_time =
      Duration(get_options().spawn_delay_us) + get_spawn_queue().get_mean_callback_latency();
  replacement_timer_.start(std::clamp(2 * spawn_time, kMinReplacementDelay, kMaxReplacementDelay),
                           [this] { on_progress({}); });
}

void RootLaunch::restart_stall_timer() {
  if (has_warned_of_stall_ || !callbacks_.on_warning) return;
  stall_timer_.start(kStallWarningDelay, [this] {
    has_warned_of_stall_ = true;
    callbacks_.on_warning(fmt::format("no daemon has started for {} s: {}",
                                      kStallWarningDelay.count(), describe_progress()));
  });
}

void RootLaunch::on_spawn_failed(SlotIndex slot, const std::string& cause) {
  get_spawn_queue().remove_spawn(slot);
  record_failure(slot, describe_spawn_failure(cause));
  on_progress({});
}

void RootLaunch::record_failure(SlotIndex slot, const std::string& cause) {
  entries_.erase(slot);
  failure_causes_.emplace(slot, cause);
  if (!fatal_slot_) restart_stall_timer();
  const uint32_t max_failure_count =
      get_options().allows_missing_nodes ? slot_count_ - 1 : get_options().spare_node_count;
  if (!fatal_slot_ && failure_causes_.size() > max_failure_count) fatal_slot_ = slot;
}

void RootLaunch::fail_when_spawns_end() {
  const auto fail_launch = [this] { fail_subtree(*fatal_slot_, failure_causes_.at(*fatal_slot_)); };
  get_spawn_queue().stop_spawning();
  has_pending_spawns_ = get_spawn_queue().has_pending_spawns();
  if (!has_pending_spawns_) {
    fail_launch();
  } else if (!failure_timer_.is_pending()) {
    cancel_timers();
    failure_timer_.start(kFailureCollectionTimeout, fail_launch);
  }
}

// Slots that are returned without a failure are those that only the launch host may reach.
void RootLaunch::respawn_slots(const wire::LaunchProgressT& progress) {
  const auto slots = IndexSet::from_wire(progress.returned_slots);
  for (const SlotIndex slot : slots.to_vector()) entries_.erase(slot);
  const IndexSet abandoned_slots = IndexSet::from_wire(progress.abandoned_slots) & slots;
  for (const IndexRange range : abandoned_slots.get_ranges()) mark_slots_repeated(range);
  for (const IndexRange range : slots.get_ranges()) {
    if (progress.failures.empty()) {
      get_spawn_queue().add_direct_slots(IndexSet(range));
    } else {
      mark_slots_repeated(range);
      get_spawn_queue().add_orphaned_slots(range);
    }
  }
}

void RootLaunch::on_tick() {
  const uint32_t spare_count = get_options().spare_node_count;
  if (spare_count == 0 || silence_timer_.is_pending()) return;
  const IndexSet slots = get_unresponsive_slots();
  if (!slots.empty() && failure_causes_.size() + slots.size() <= spare_count) evict_daemons(slots);
}

void RootLaunch::commit_when_confirmed() {
  const bool was_confirming = std::exchange(is_confirming_, can_commit());
  if (!is_confirming_) return;
  if (needs_confirmations() && !was_confirming) request_confirmations(get_requested_round() + 1);
  if (get_confirmed_round() != get_requested_round()) return;
  callbacks_.on_daemons_ready ? report_ready_daemons() : commit_table();
}

void RootLaunch::report_ready_daemons() {
  cancel_timers();
  is_joining_ = true;
  get_spawn_queue().stop_spawning();
  std::vector<HostFailure> failures;
  for (SlotIndex slot = 0; slot < slot_count_; ++slot) {
    if (!entries_.contains(slot)) failures.push_back({get_host(slot), get_failure_cause(slot)});
  }
  if (!failures.empty()) callbacks_.on_warning(describe_failures(failures.front(), failures));
  callbacks_.on_daemons_ready(entries_);
}

void RootLaunch::commit_joined_table(const NodeTable& table) { commit_subtree(table.get_frame()); }

bool RootLaunch::can_commit() const {
  const SlotIndex first_retry_slot = slot_count_ - retry_node_count_;
  const auto count_awaited_slots = [&](const auto& slots) {
    return slots.size() - std::distance(slots.lower_bound(first_retry_slot), slots.end());
  };
  const bool can_omit_hosts =
      get_options().allows_missing_nodes &&
      (!omission_timer_.is_pending() ||
       count_awaited_slots(entries_) + count_awaited_slots(failure_causes_) == first_retry_slot);
  if (entries_.size() < (can_omit_hosts ? 1 : get_node_count())) return false;
  if (!needs_confirmations()) return true;
  // A daemon that has called back and fallen silent would not forward the table.
  for (const SlotIndex slot : get_unresponsive_slots().to_vector()) {
    if (entries_.contains(slot)) return false;
  }
  // A tree that keeps its spares waits for them too.
  const bool keeps_spares = get_options().is_resident || get_options().keeps_spare_nodes;
  for (SlotIndex slot = 0; slot < (keeps_spares ? slot_count_ : get_node_count()); ++slot) {
    if (!entries_.contains(slot) && !failure_causes_.contains(slot)) {
      const bool can_replace_hosts = has_most_daemons_ && entries_.size() >= get_node_count();
      return !(can_replace_hosts && !keeps_spares ? replacement_timer_ : silence_timer_)
                  .is_pending();
    }
  }
  return true;
}

// Spares are used in slot order, so the daemon that spawned a used spare is in the table too.
void RootLaunch::assign_nodes() {
  auto spare = entries_.lower_bound(get_node_count());
  for (SlotIndex slot = 0; slot < get_node_count(); ++slot) {
    if (!entries_.contains(slot) && spare == entries_.end()) {
      missing_slots_.insert(slot);
      continue;
    }
    node_slots_.push_back(entries_.contains(slot) ? slot : (spare++)->first);
    if (node_slots_.back() == slot || !callbacks_.on_warning) continue;
    callbacks_.on_warning(fmt::format("spare host {} replaces {} as node {}: {}",
                                      get_host(node_slots_.back()), get_host(slot),
                                      node_slots_.size() - 1, get_failure_cause(slot)));
  }
  if (!get_options().is_resident && !get_options().keeps_spare_nodes) return;
  for (; spare != entries_.end(); ++spare) node_slots_.push_back(spare->first);
  for (SlotIndex slot = get_node_count(); slot < slot_count_ && callbacks_.on_warning; ++slot) {
    if (entries_.contains(slot)) continue;
    callbacks_.on_warning(
        fmt::format("spare host {} is left out: {}", get_host(slot), get_failure_cause(slot)));
  }
}

std::string RootLaunch::get_failure_cause(SlotIndex slot) const {
  const auto entry = failure_causes_.find(slot);
  return entry == failure_causes_.end() ? "no response" : entry->second;
}

std::string RootLaunch::format_failure(SlotIndex slot, const std::string& cause) const {
  const HostFailure failure{get_host(slot), cause};
  return describe_failures(failure, {failure});
}

std::optional<std::string> RootLaunch::translate_map(std::vector<wire::MapBlock>& map) const {
  for (const wire::MapBlock& block : map) {
    const auto slot = missing_slots_.find_next(block.first_node());
    if (slot && *slot - block.first_node() < block.node_count()) {
      return format_failure(*slot, get_failure_cause(*slot));
    }
  }
  map = renumber_nodes(std::move(map), [this](SlotIndex slot) {
    return (IndexSet({0, slot}) - missing_slots_).size();
  });
  return std::nullopt;
}

void RootLaunch::cancel_timers() {
  timeout_timer_.cancel();
  omission_timer_.cancel();
  replacement_timer_.cancel();
  silence_timer_.cancel();
  stall_timer_.cancel();
  failure_timer_.cancel();
}

void RootLaunch::on_subtree_failed(SlotIndex slot, const std::string& cause) {
  cancel_timers();
  if (!fatal_slot_) {
    callbacks_.on_failed(format_failure(slot, cause));
    return;
  }
  failure_causes_.emplace(slot, cause);
  std::vector<HostFailure> failures;
  failures.reserve(failure_causes_.size());
  for (const auto& entry : failure_causes_) {
    failures.push_back({get_host(entry.first), entry.second});
  }
  callbacks_.on_failed(
      describe_failures({get_host(*fatal_slot_), failure_causes_.at(*fatal_slot_)}, failures) +
      (get_options().spare_node_count == 0 ? "" : "; no spare node is left") +
      describe_unreached_hosts());
}

std::string RootLaunch::describe_unreached_hosts() const {
  std::unordered_set<std::string_view> hosts;
  for (SlotIndex slot = 0; slot < slot_count_; ++slot) hosts.insert(get_host(slot));
  for (const auto& [slot, entry] : entries_) hosts.erase(get_host(slot));
  for (const auto& [slot, cause] : failure_causes_) hosts.erase(get_host(slot));
  if (hosts.empty()) return {};
  // The root does not know which spawns a daemon has begun.
  const bool may_have_spawns = has_pending_spawns_ || !entries_.empty();
  return fmt::format("; {} other {} not attempted{}", hosts.size(),
                     hosts.size() == 1 ? "host was" : "hosts were",
                     may_have_spawns ? " or had not responded yet" : "");
}

void RootLaunch::commit_table() {
  cancel_timers();
  std::vector<NodeEntry> nodes;
  std::unordered_map<std::string_view, uint32_t> machine_indexes;
  assign_nodes();
  auto entries = std::exchange(entries_, {});
  for (const SlotIndex slot : node_slots_) {
    NodeEntry& entry = entries.at(slot);
    const std::string_view machine = strip_user_name(get_host(slot));
    entry.machine_index =
        machine_indexes.try_emplace(machine, machine_indexes.size()).first->second;
    nodes.push_back(std::move(entry));
  }
  auto table =
      std::make_shared<NodeTable>(get_options().radix, self_, nodes, get_options().is_resident);
  commit_subtree(table->get_frame());
  callbacks_.on_committed(std::move(table), kRootNode);
}

IndexSet RootLaunch::get_awaited_slots() const {
  IndexSet slots = get_unresponsive_slots();
  if (slots.empty()) {
    for (SlotIndex slot = 0; slot < slot_count_; ++slot) {
      if (!entries_.contains(slot)) slots.insert(slot);
    }
  }
  return slots;
}

std::string RootLaunch::describe_progress() const {
  return fmt::format("{} of {} daemons started; waiting for {}", entries_.size(), slot_count_,
                     format_hosts(get_awaited_slots()));
}

void RootLaunch::handle_timeout(uint64_t timeout_ms) {
  const IndexSet slots = get_awaited_slots();
  abort_subtree();
  cancel_timers();
  callbacks_.on_failed(fmt::format(
      "launch timed out after {:g} s (--launch-timeout) with {} of {} daemons started: no response "
      "from {}",
      static_cast<double>(timeout_ms) / 1000, entries_.size(), slot_count_, format_hosts(slots)));
}

std::string RootLaunch::format_hosts(const IndexSet& slots) const {
  std::vector<std::string> hosts;
  for (const SlotIndex slot : slots.to_vector()) hosts.push_back(get_host(slot));
  return describe_hosts(hosts, kMaxHostRangeCount);
}

}  // namespace banyan

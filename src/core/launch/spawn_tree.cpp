#include "core/launch/spawn_tree.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_list_encoding.hpp"
#include "core/launch/callback_list.hpp"
#include "core/launch/failure_message.hpp"
#include "core/launch/host_name.hpp"

namespace banyan {
namespace {

// After this many ticks without a frame, a launch timeout names the child instead of its subtree.
constexpr uint32_t kUnresponsiveTickCount = 3;
// Replaces kMaxSilentLaunchTicks if there are spare nodes. It exceeds a pause of 3 s.
constexpr uint32_t kMaxSilentTicksWithSpares = 16;

}  // namespace

SpawnTree::SpawnTree(const LaunchPorts& ports, const NodeEntry& self, const wire::TicketT& ticket)
    : ports_(ports),
      own_name_(ticket.host.empty() ? "the launch host" : "host " + ticket.host),
      own_host_(ticket.host),
      child_ticket_(ticket),
      spawn_queue_(create_spawn_queue()),
      timer_(ports.scheduler) {
  child_ticket_.parent_endpoint = std::make_unique<Endpoint>(self.endpoint);
  child_ticket_.parent_incarnation = self.incarnation;
  child_ticket_.is_parent_root = ticket.host.empty();
  if (ticket.is_repeated) mark_slots_repeated({0, kNodeIndexLimit});
  ports_.transport.set_handler(this);
  schedule_tick();
}

SpawnTree::~SpawnTree() { abort_subtree(); }

std::unique_ptr<SpawnQueue> SpawnTree::create_spawn_queue() {
  return std::make_unique<SpawnQueue>(
      ports_.scheduler, get_options(), [this](IndexRange subtree) { start_child(subtree); },
      [this](SlotIndex slot) { return find_host_slots(slot); });
}

IndexRange SpawnTree::find_host_slots(SlotIndex slot) const {
  IndexRange slots{slot, slot + 1};
  const wire::SpawnMethod method = get_options().spawn_method;
  const std::string& host = get_host(slot);
  if ((method != wire::SpawnMethod::Ssh && method != wire::SpawnMethod::Agent) ||
      get_options().nodes_per_host == 1 || host == own_host_) {
    return slots;
  }
  while (slots.first > first_slot_ && get_host(slots.first - 1) == host) --slots.first;
  while (slots.end - first_slot_ < hosts_.size() && get_host(slots.end) == host) ++slots.end;
  return slots;
}

void SpawnTree::start_expected_subtree(SlotIndex first_slot, std::vector<std::string> hosts,
                                       Duration callback_latency) {
  deferred_events_ = DeferredEvents{};
  spawn_queue_->set_callbacks_deferred(true);
  queue_hosts(first_slot, std::move(hosts), callback_latency);
}

void SpawnTree::start_subtree(SlotIndex first_slot, std::vector<std::string> hosts,
                              Duration callback_latency) {
  const auto events = std::exchange(deferred_events_, std::nullopt);
  const bool is_as_expected = events && hosts == hosts_;
  if (events && !is_as_expected) {
    // An empty queue dismisses the deferred callbacks and ignores the deferred failures.
    ports_.spawner.cancel_spawns();
    spawn_queue_ = create_spawn_queue();
  }
  if (is_as_expected) {
    // The ticket of a first child has no estimate yet.
    spawn_queue_->record_callback_latency(callback_latency);
    spawn_queue_->set_callbacks_deferred(false);
  }
  if (events) {
    for (const auto& [link, frame] : events->callbacks) handle_callback(link, frame);
    for (const auto& [slot, cause] : events->failure_causes) handle_spawn_failure(slot, cause);
  }
  if (!is_as_expected) queue_hosts(first_slot, std::move(hosts), callback_latency);
}

void SpawnTree::queue_hosts(SlotIndex first_slot, std::vector<std::string> hosts,
                            Duration callback_latency) {
  first_slot_ = first_slot;
  hosts_ = std::move(hosts);
  const IndexRange slots = get_slots();
  // Any other parent would take a name such as localhost for its own host.
  IndexSet launch_host_slots;
  for (SlotIndex slot = slots.first; slot < slots.end; ++slot) {
    if (is_loopback_host(get_host(slot))) launch_host_slots.insert(slot);
  }
  if (launch_host_slots.size() == slots.size() ||
      get_options().spawn_method == wire::SpawnMethod::Local) {
    launch_host_slots = {};
  }
  spawn_queue_->add_slots(slots, launch_host_slots, callback_latency);
}

void SpawnTree::commit_subtree(const Frame& commit) {
  spawn_queue_.reset();
  ports_.spawner.commit_spawns();
  send_to_children(commit);
  for (const auto& [link, child] : children_) {
    // The subtree need not wait while this process handles the table.
    ports_.transport.flush_link(link);
    if (ports_.release_child_link) ports_.release_child_link(link, child.incarnation);
  }
  // Closing now could discard the table. Each child closes its link once it has the table.
  timer_.start(kLaunchSilenceTimeout, [this] {
    ports_.spawner.cancel_spawns();
    close_child_links();
  });
}

std::vector<NodeIndex> SpawnTree::list_child_nodes(const NodeTable& table) const {
  std::vector<NodeIndex> nodes;
  for (const auto& [link, child] : children_) {
    if (const auto node = table.find_node(child.incarnation)) nodes.push_back(*node);
  }
  return nodes;
}

void SpawnTree::send_to_children(const Frame& frame) {
  for (const auto& [link, child] : children_) ports_.transport.send_frame(link, frame);
}

void SpawnTree::request_confirmations(uint32_t round) {
  requested_round_ = round;
  send_to_children(make_frame(wire::ConfirmationRequestT{.round = round}));
}

uint32_t SpawnTree::get_confirmed_round() const {
  uint32_t round = requested_round_;
  for (const auto& [link, child] : children_) round = std::min(round, child.confirmed_round);
  return round;
}

void SpawnTree::evict_daemons(const IndexSet& slots) {
  send_to_children(make_frame(wire::EvictionT{.slots = slots.to_wire()}));
  const auto is_evicted = [&](const auto& entry) {
    return slots.contains(entry.second.subtree.first) &&
           entry.second.silent_tick_count >= kUnresponsiveTickCount;
  };
  while (is_preparing()) {  // fail_child may end the launch
    const auto entry = std::ranges::find_if(children_, is_evicted);
    if (entry == children_.end()) return;
    fail_child(entry->first, "the daemon stopped responding to " + own_name_);
  }
}

void SpawnTree::abort_subtree() {
  spawn_queue_.reset();
  ports_.spawner.cancel_spawns();
  close_child_links();
  timer_.cancel();
}

bool SpawnTree::is_subtree_complete() const {
  return spawn_queue_->empty() &&
         std::ranges::all_of(children_, [](const auto& entry) { return entry.second.is_complete; });
}

bool SpawnTree::has_started_other_host() const {
  return std::ranges::any_of(children_, [this](const auto& entry) {
    return get_host(entry.second.subtree.first) != own_host_;
  });
}

bool SpawnTree::awaits_only_other_hosts() const {
  const std::vector<SlotIndex> slots = spawn_queue_->get_slots_awaiting_callback().to_vector();
  return !slots.empty() && std::ranges::none_of(slots, [this](SlotIndex slot) {
    return get_host(slot) == own_host_;
  });
}

IndexSet SpawnTree::get_unresponsive_slots() const {
  IndexSet slots = spawn_queue_->get_slots_awaiting_callback();
  for (const auto& [link, child] : children_) {
    if (child.silent_tick_count >= kUnresponsiveTickCount) {
      slots.insert(child.subtree.first);
    } else if (!child.unresponsive_slots.empty()) {
      slots |= child.unresponsive_slots;
    }
  }
  return slots;
}

void SpawnTree::on_spawn_failed(SlotIndex slot, const std::string& cause) {
  spawn_queue_->remove_spawn(slot);
  report_failure(slot, describe_spawn_failure(cause), {});
}

void SpawnTree::on_frame(LinkId link, const Frame& frame) {
  const auto entry = children_.find(link);
  if (entry == children_.end()) {
    handle_callback(link, frame);
    return;
  }
  if (is_preparing() && !handle_child_frame(entry->second, frame)) {
    fail_subtree(entry->second.subtree.first, "the daemon sent a malformed frame");
  }
}

void SpawnTree::on_link_closed(LinkId link, CloseReason /*reason*/, const std::string& detail) {
  if (deferred_events_) deferred_events_->callbacks.erase(link);
  if (!is_preparing()) children_.erase(link);
  if (!children_.contains(link)) return;
  fail_child(link,
             fmt::format("lost the connection between the daemon and {}: {}", own_name_, detail));
}

void SpawnTree::start_child(IndexRange subtree) {
  const SlotIndex slot = subtree.first;
  // If this process starts over, it may accept this daemon for the same slot with a larger subtree.
  child_ticket_.is_leaf = subtree.size() == 1 && !deferred_events_;
  child_ticket_.is_repeated = !(repeated_slots_ & IndexSet(subtree)).empty();
  child_ticket_.slot = slot;
  child_ticket_.host = get_host(slot);
  child_ticket_.expected_assignment.reset();
  // An overdue child wastes its spawns in flight. In a port range, their daemons could also take
  // the ports of their replacements.
  if (get_options().spawn_concurrency == 1 && get_options().first_port == 0 && subtree.size() > 1) {
    child_ticket_.expected_assignment =
        std::make_unique<wire::AssignmentT>(make_assignment(subtree));
  }
  ports_.spawner.start_spawn(child_ticket_,
                             std::bind_front(&SpawnTree::handle_spawn_failure, this, slot));
}

wire::AssignmentT SpawnTree::make_assignment(IndexRange subtree) const {
  wire::AssignmentT assignment;
  assignment.hosts = encode_host_list(
      std::span(hosts_).subspan(subtree.first + 1 - first_slot_, subtree.size() - 1));
  assignment.callback_latency_us = spawn_queue_->get_mean_callback_latency().count();
  return assignment;
}

void SpawnTree::handle_spawn_failure(SlotIndex slot, const std::string& cause) {
  if (deferred_events_) {
    deferred_events_->failure_causes.emplace(slot, cause);
  } else if (is_preparing() && spawn_queue_->is_awaiting_callback(slot)) {
    on_spawn_failed(slot, cause);
  }
}

void SpawnTree::handle_callback(LinkId link, const Frame& frame) {
  if (deferred_events_) {
    deferred_events_->callbacks.emplace(link, frame);
    return;
  }
  const auto callback = unpack_header<wire::CallbackT>(frame);
  const auto subtree =
      callback && is_preparing() ? spawn_queue_->accept_callback(callback->slot) : std::nullopt;
  if (!subtree) {
    ports_.transport.send_frame(link, make_frame(wire::DismissalT{}));
    ports_.transport.close_link(link);
    return;
  }
  const wire::AssignmentT assignment = make_assignment(*subtree);
  ports_.transport.send_frame(link, make_frame(assignment));
  children_.emplace(link, Child{.subtree = *subtree,
                                .incarnation = callback->incarnation,
                                .is_complete = assignment.hosts.empty(),
                                .confirmed_round = requested_round_});
  on_progress(make_progress(*callback));
}

// Returns false, with no effect, if the frame is malformed or concerns another subtree.
bool SpawnTree::handle_child_frame(Child& child, const Frame& frame) {
  if (const auto failure = unpack_header<wire::LaunchFailureT>(frame)) {
    if (!child.subtree.contains(failure->slot)) return false;
    fail_subtree(failure->slot, failure->cause);
    return true;
  }
  auto progress = unpack_header<wire::LaunchProgressT>(frame);
  if (!progress) return false;
  auto released_slots = IndexSet::from_wire(progress->returned_slots);
  for (const auto& failure : progress->failures) {
    if (!child.subtree.contains(failure->slot)) return false;
    released_slots.insert(failure->slot);
  }
  const auto unresponsive_slots = IndexSet::from_wire(progress->unresponsive_slots);
  if (!IndexSet(child.subtree).contains(released_slots | unresponsive_slots)) return false;
  if (!are_callbacks_valid(*progress, child.subtree)) return false;
  child.silent_tick_count = 0;
  child.is_complete = progress->is_complete;
  child.confirmed_round = std::max(child.confirmed_round, progress->confirmed_round);
  child.unresponsive_slots = unresponsive_slots;
  child.released_slots |= released_slots;
  on_progress(std::move(*progress));
  return true;
}

void SpawnTree::schedule_tick() {
  timer_.start(kLaunchHeartbeatInterval, [this] { run_tick(); });
}

void SpawnTree::run_tick() {
  schedule_tick();
  const Frame heartbeat = make_frame(wire::LaunchHeartbeatT{});
  const uint32_t max_tick_count =
      tolerates_failures() ? kMaxSilentTicksWithSpares : kMaxSilentLaunchTicks;
  for (auto& [link, child] : children_) {
    if (++child.silent_tick_count > max_tick_count) {
      fail_child(link,
                 fmt::format("the daemon has not responded to {} for {} s", own_name_,
                             max_tick_count * kLaunchHeartbeatInterval / std::chrono::seconds(1)));
      return;
    }
    ports_.transport.send_frame(link, heartbeat);
  }
  on_tick();
}

void SpawnTree::fail_child(LinkId link, const std::string& cause) {
  const Child child = std::move(children_.extract(link).mapped());
  ports_.transport.close_link(link);
  report_failure(child.subtree.first, cause,
                 IndexSet({child.subtree.first + 1, child.subtree.end}) - child.released_slots);
}

void SpawnTree::report_failure(SlotIndex slot, const std::string& cause,
                               const IndexSet& orphaned_slots) {
  if (!tolerates_failures()) {
    fail_subtree(slot, cause);
    return;
  }
  wire::LaunchProgressT progress;
  progress.failures.push_back(
      std::make_unique<wire::LaunchFailureT>(wire::LaunchFailureT{.slot = slot, .cause = cause}));
  progress.returned_slots = orphaned_slots.to_wire();
  on_progress(std::move(progress));
}

void SpawnTree::fail_subtree(SlotIndex slot, const std::string& cause) {
  abort_subtree();
  on_subtree_failed(slot, cause);
}

void SpawnTree::close_child_links() {
  for (const auto& [link, child] : children_) ports_.transport.close_link(link);
  children_.clear();
}

}  // namespace banyan

#include "core/launch/daemon_launch.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/host_list_encoding.hpp"
#include "core/launch/callback_list.hpp"

namespace banyan {
namespace {

constexpr Duration kMinCallbackBackoff = std::chrono::milliseconds(100);
constexpr Duration kMaxCallbackBackoff = std::chrono::milliseconds(1600);
// With their jitter, the delays add up to less than the 30 s in which a failed launch must be gone.
constexpr uint32_t kMaxCallbackRetryCount = 12;
// With fewer, a few dead hosts would make the root spawn a whole subtree, one host at a time.
constexpr size_t kMinFailedHostCount = 3;
constexpr Duration kMinProgressInterval = kLaunchHeartbeatInterval / 10;

Duration get_callback_latency(const wire::AssignmentT& assignment) {
  return Duration(std::min<uint64_t>(assignment.callback_latency_us, UINT32_MAX));
}

}  // namespace

DaemonLaunch::DaemonLaunch(const LaunchPorts& ports, const NodeEntry& self,
                           const wire::TicketT& ticket, LaunchCallbacks callbacks)
    : SpawnTree(ports, self, ticket),
      transport_(ports.transport),
      callbacks_(std::move(callbacks)),
      slot_(ticket.slot),
      incarnation_(self.incarnation),
      port_(self.endpoint.port),
      parent_endpoint_(*ticket.parent_endpoint),
      parent_incarnation_(ticket.parent_incarnation),
      callback_timer_(ports.scheduler),
      failure_timer_(ports.scheduler),
      progress_timer_(ports.scheduler) {
  wire::CallbackT callback;
  callback.slot = slot_;
  callback.incarnation = incarnation_;
  callback.endpoint = std::make_unique<Endpoint>(self.endpoint);
  callback_frame_ = make_frame(callback);
  send_callback();
  if (const auto& assignment = ticket.expected_assignment) {
    start_expected_subtree(slot_ + 1, decode_host_list(assignment->hosts),
                           get_callback_latency(*assignment));
  }
}

DaemonLaunch::~DaemonLaunch() { close_parent_link(); }

void DaemonLaunch::send_callback() {
  parent_link_ = transport_.open_link(parent_endpoint_, parent_incarnation_);
  transport_.send_frame(parent_link_, callback_frame_);
}

void DaemonLaunch::on_frame(LinkId link, const Frame& frame) {
  if (link != parent_link_) {
    SpawnTree::on_frame(link, frame);
    return;
  }
  parent_silent_tick_count_ = 0;
  if (state_ == State::kCallingBack) {
    handle_callback_reply(frame);
    return;
  }
  if (frame.type == kFrameType<wire::LaunchHeartbeat>) return;
  // The root committed before the LaunchFailure reached it, and now detects this node's death.
  if (state_ == State::kReportingFailure) {
    fail_launch("the subtree has failed");
    return;
  }
  if (const auto request = unpack_header<wire::ConfirmationRequestT>(frame)) {
    request_confirmations(request->round);
    on_progress({});
  } else if (const auto eviction = unpack_header<wire::EvictionT>(frame)) {
    evict_daemons(IndexSet::from_wire(eviction->slots));
  } else {
    handle_commit(frame);
  }
}

void DaemonLaunch::on_link_closed(LinkId link, CloseReason reason, const std::string& detail) {
  if (link != parent_link_) {
    SpawnTree::on_link_closed(link, reason, detail);
    return;
  }
  // A parent with too many unauthenticated connections resets the oldest. One that has exited
  // refuses the next attempt.
  if (state_ == State::kCallingBack && reason == CloseReason::kReset &&
      callback_retry_count_ < kMaxCallbackRetryCount) {
    parent_silent_tick_count_ = 0;
    const Duration backoff =
        std::min(kMinCallbackBackoff * (1 << callback_retry_count_++), kMaxCallbackBackoff);
    // Incarnations end in random bits, so siblings retry at different times.
    callback_timer_.start(backoff + Duration(incarnation_ % backoff.count()),
                          [this] { send_callback(); });
    return;
  }
  fail_launch(fmt::format("{} to the parent daemon: {}",
                          state_ == State::kCallingBack ? "cannot connect" : "lost the connection",
                          detail));
}

void DaemonLaunch::on_tick() {
  if (++parent_silent_tick_count_ > kMaxSilentLaunchTicks) {
    fail_launch(
        fmt::format("the parent daemon has not responded for {} s", kLaunchSilenceTimeout.count()));
    return;
  }
  if (state_ == State::kSpawning) check_stalled_spawns();
  if (state_ != State::kCallingBack) send_progress();
}

bool DaemonLaunch::has_remote_spawns() const {
  const wire::SpawnMethod method = get_options().spawn_method;
  return method == wire::SpawnMethod::Ssh || method == wire::SpawnMethod::Agent;
}

// No connect timeout covers a hang of this host's resolver or file system. If logins are slow
// everywhere, the overdue timeout is long too, and the root does not get the whole launch.
void DaemonLaunch::check_stalled_spawns() {
  const bool is_stalled =
      has_remote_spawns() && !has_started_other_host() && awaits_only_other_hosts();
  stalled_tick_count_ = is_stalled ? stalled_tick_count_ + 1 : 0;
  if (stalled_tick_count_ * kLaunchHeartbeatInterval <=
      std::max<Duration>(kSpawnConnectTimeout, get_spawn_queue().get_overdue_timeout())) {
    return;
  }
  get_ports().spawner.cancel_spawns();
  const IndexSet started_slots = get_spawn_queue().get_slots_awaiting_callback();
  return_slots(get_spawn_queue().abandon_slots(get_slots()), started_slots);
}

void DaemonLaunch::return_slots(const IndexSet& slots, const IndexSet& abandoned_slots) {
  wire::LaunchProgressT progress;
  progress.abandoned_slots = abandoned_slots.to_wire();
  progress.returned_slots = slots.to_wire();
  on_progress(std::move(progress));
}

void DaemonLaunch::on_progress(wire::LaunchProgressT progress) {
  append_callbacks(unreported_, progress);
  std::ranges::move(progress.failures, std::back_inserter(unreported_.failures));
  std::ranges::copy(progress.returned_slots, std::back_inserter(unreported_.returned_slots));
  std::ranges::copy(progress.abandoned_slots, std::back_inserter(unreported_.abandoned_slots));
  const bool has_completed = state_ == State::kSpawning && is_subtree_complete();
  if (has_completed) state_ = State::kComplete;
  const bool has_confirmed =
      reported_round_ < get_requested_round() && get_confirmed_round() == get_requested_round();
  if (has_completed || has_confirmed || !unreported_.returned_slots.empty() ||
      !unreported_.failures.empty()) {
    send_progress();
  } else if (tolerates_failures() &&
             (!unreported_.callbacks.empty() || !progress.unresponsive_slots.empty())) {
    // A subtree with a hung host never completes, and the root commits without that host. So
    // neither a callback nor a silence may wait for a tick per level.
    const Duration idle_time = get_ports().scheduler.get_time() - last_progress_time_;
    progress_timer_.start_unless_pending(
        kMinProgressInterval - std::min(idle_time, kMinProgressInterval),
        [this] { send_progress(); });
  }
}

void DaemonLaunch::on_spawn_failed(SlotIndex slot, const std::string& cause) {
  if (!has_remote_spawns()) {
    SpawnTree::on_spawn_failed(slot, cause);
    return;
  }
  // The fault may be this host's, as in its resolver or firewall. And many sites allow ssh only
  // from the launch host. So the root tries the slot, and all others if no host can be reached.
  // After a timeout it gets all slots of that host, each of which would take as long.
  const bool has_timed_out =
      get_ports().scheduler.get_time() - get_spawn_queue().get_start_time(slot) >=
      kSpawnConnectTimeout;
  IndexSet slots = get_spawn_queue().abandon_slots(has_timed_out ? find_host_slots(slot)
                                                                 : IndexRange{slot, slot + 1});
  failed_hosts_.insert(get_host(slot));
  if (failed_hosts_.size() >= kMinFailedHostCount && !has_started_other_host()) {
    slots |= get_spawn_queue().withdraw_slots(get_slots());
  }
  return_slots(slots);
}

void DaemonLaunch::on_subtree_failed(SlotIndex slot, const std::string& cause) {
  state_ = State::kReportingFailure;
  wire::LaunchFailureT failure;
  failure.slot = slot;
  failure.cause = cause;
  transport_.send_frame(parent_link_, make_frame(failure));
  // Exiting now could discard the frame. The parent closes the link once it has received it.
  failure_timer_.start(kLaunchSilenceTimeout, [this, cause] { fail_launch(cause); });
}

void DaemonLaunch::handle_callback_reply(const Frame& frame) {
  auto assignment = unpack_header<wire::AssignmentT>(frame);
  callbacks_.on_called_back();
  if (!assignment) {
    fail_launch("the parent daemon expects no callback for this slot");
    return;
  }
  state_ = assignment->hosts.empty() ? State::kComplete : State::kSpawning;
  start_subtree(slot_ + 1, decode_host_list(assignment->hosts), get_callback_latency(*assignment));
}

void DaemonLaunch::handle_commit(const Frame& frame) {
  const auto table = NodeTable::from_frame(frame);
  if (!table) {
    fail_launch("the parent daemon sent a malformed frame");
    return;
  }
  const auto self = table->find_node(incarnation_);
  // Two daemons of one slot may draw the same incarnation, but cannot listen on the same port.
  if (!self || table->get_entry(*self).endpoint.port != port_) {
    fail_launch("this daemon is not in the node table");
    return;
  }
  commit_subtree(frame);
  if (get_ports().release_parent_link) get_ports().release_parent_link(parent_link_);
  close_parent_link();
  callbacks_.on_committed(std::make_shared<NodeTable>(*table), *self);
}

void DaemonLaunch::send_progress() {
  progress_timer_.cancel();
  last_progress_time_ = get_ports().scheduler.get_time();
  wire::LaunchProgressT progress = std::exchange(unreported_, {});
  progress.unresponsive_slots = get_unresponsive_slots().to_wire();
  progress.confirmed_round = reported_round_ = get_confirmed_round();
  progress.is_complete = state_ == State::kComplete;
  transport_.send_frame(parent_link_, make_frame(progress));
}

void DaemonLaunch::close_parent_link() {
  callback_timer_.cancel();
  progress_timer_.cancel();
  if (std::exchange(state_, State::kFinished) != State::kFinished) {
    transport_.close_link(parent_link_);
  }
}

void DaemonLaunch::fail_launch(const std::string& reason) {
  abort_subtree();
  close_parent_link();
  failure_timer_.cancel();
  callbacks_.on_failed(reason);
}

}  // namespace banyan

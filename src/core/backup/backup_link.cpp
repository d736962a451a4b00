#include "core/backup/backup_link.hpp"

#include "wire/stream_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kSilenceCheckInterval = 250ms;
constexpr Duration kProbeInterval = 2s;
// About the CPU time of a handshake at the backup, which drops them if over 256 are in progress.
constexpr Duration kDialIntervalPerNode = 200us;
constexpr Duration kMinRedialDelay = 50ms;
constexpr uint32_t kMaxRedialDoublingCount = 4;
// A firewall can keep a backup silent for the whole job.
constexpr Duration kSilentRedialDelay = 2s;
// These take about 1 s, in which the launcher has usually replaced a backup that has died.
constexpr uint32_t kMaxRefusalCount = 5;
// An acknowledgement waits for the node's next frame, up to these limits.
constexpr Duration kMaxAcknowledgementDelay = 20ms;
constexpr size_t kMaxUnacknowledgedBytes = size_t{128} << 10;

}  // namespace

BackupLink::BackupLink(Scheduler& scheduler, Transport& transport, wire::BackupLocationT location,
                       uint32_t node_index, Callbacks callbacks)
    : transport_(transport),
      location_(std::move(location)),
      callbacks_(std::move(callbacks)),
      dial_offset_(kDialIntervalPerNode * node_index),
      dial_timer_(scheduler),
      silence_timer_(scheduler),
      probe_timer_(scheduler),
      acknowledgement_timer_(scheduler) {}

BackupLink::~BackupLink() {
  if (id_ != 0) transport_.close_link(id_);
}

BackupState BackupLink::get_state() const {
  if (silence_ >= kSilenceTimeout) return BackupState::kSilent;
  return silence_ >= kLateTimeout ? BackupState::kLate : BackupState::kInUse;
}

void BackupLink::open_link(uint32_t gateway_index) {
  dial_offset_ = kDialIntervalPerNode * gateway_index;
  schedule_dial(dial_offset_);
}

void BackupLink::start_waiting() {
  if (!is_waiting() && get_state() == BackupState::kInUse) silence_ = {};
  silence_timer_.start_unless_pending(kSilenceCheckInterval, [this] { check_silence(); });
  if (std::exchange(is_dial_spread_, false)) dial_timer_.cancel();
  schedule_dial({});
}

void BackupLink::set_monitored(bool is_monitored) {
  if (is_monitored) {
    schedule_probe();
  } else {
    probe_timer_.cancel();
  }
}

void BackupLink::schedule_probe() {
  probe_timer_.start_unless_pending(kProbeInterval, [this] {
    if (!is_waiting()) start_probe();
    schedule_probe();
  });
}

// Only an idle link is probed, because a path that loses all large segments still answers probes.
void BackupLink::start_probe() {
  start_waiting();
  is_probing_ = true;
  send_frame(make_frame(wire::BackupProbeT{}));
}

void BackupLink::handle_probe() {
  is_probing_ = false;
  record_progress();
}

void BackupLink::check_silence() {
  const BackupState earlier_state = get_state();
  if (!is_waiting()) {
    if (earlier_state == BackupState::kInUse && !is_refused_) return;
    start_probe();
  }
  silence_timer_.start(kSilenceCheckInterval, [this] { check_silence(); });
  silence_ += kSilenceCheckInterval;
  if (get_state() != earlier_state) callbacks_.on_state_changed();
}

void BackupLink::record_progress() {
  const bool has_state_changed = get_state() != BackupState::kInUse || is_refused_;
  silence_ = {};
  failure_count_ = 0;
  is_refused_ = false;
  if (has_state_changed) callbacks_.on_state_changed();
}

void BackupLink::send_frame(Frame frame) {
  if (id_ == 0) return;
  send_acknowledgement();
  transport_.send_frame(id_, std::move(frame));
}

void BackupLink::acknowledge_reply(size_t byte_count) {
  unacknowledged_bytes_ += byte_count;
  if (unacknowledged_bytes_ >= kMaxUnacknowledgedBytes) {
    send_acknowledgement();
  } else {
    acknowledgement_timer_.start_unless_pending(kMaxAcknowledgementDelay,
                                                [this] { send_acknowledgement(); });
  }
}

void BackupLink::send_acknowledgement() {
  if (unacknowledged_bytes_ == 0) return;
  transport_.send_frame(id_, make_frame(wire::BackupAcknowledgementT{
                                 .byte_count = std::exchange(unacknowledged_bytes_, 0)}));
}

void BackupLink::schedule_dial(Duration delay) {
  if (id_ == 0) dial_timer_.start_unless_pending(delay, [this] { dial_backup(); });
}

void BackupLink::dial_backup() {
  is_dial_spread_ = false;
  id_ = transport_.open_link(*location_.endpoint, location_.incarnation);
  if (is_probing_) send_frame(make_frame(wire::BackupProbeT{}));
  callbacks_.on_dialed();
}

void BackupLink::handle_close(CloseReason reason, bool was_waiting) {
  id_ = 0;
  unacknowledged_bytes_ = 0;
  if (!is_waiting()) return;
  silence_timer_.start_unless_pending(kSilenceCheckInterval, [this] { check_silence(); });
  const Duration delay =
      get_state() == BackupState::kSilent
          ? kSilentRedialDelay
          : kMinRedialDelay * (1 << std::min(failure_count_, kMaxRedialDoublingCount));
  ++failure_count_;
  // The death of a backup closes the idle links of all gateways at once.
  is_dial_spread_ = !was_waiting && !is_probing_;
  schedule_dial(delay + (is_dial_spread_ ? dial_offset_ : dial_offset_ % delay));
  if (reason == CloseReason::kRefused && failure_count_ >= kMaxRefusalCount &&
      !std::exchange(is_refused_, true)) {
    callbacks_.on_state_changed();
  }
}

}  // namespace banyan

// A node's one link to a backup (backup_server.hpp), which all jobs of that backup share.
//
// The link is dialed again while anything is unanswered. A replaced backup has the address of its
// predecessor, so to a node a replacement is a closed link. No state is final: a backup that is
// late, silent or refuses connections is probed until it answers, and is then in use again.
#pragma once

#include <functional>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {

enum class BackupState : uint8_t { kInUse, kLate, kSilent };

class BackupLink {
 public:
  // Twice the interval in which a backup shows a waiting node that it is alive.
  static constexpr Duration kLateTimeout = std::chrono::seconds(4);
  // Outlasts an outage of 3 s and the dials after it.
  static constexpr Duration kSilenceTimeout = std::chrono::seconds(8);

  struct Callbacks {
    // Whether an offer or request is unanswered.
    std::function<bool()> is_waiting;
    // The new link must repeat those.
    std::function<void()> on_dialed;
    // The result of get_state or is_reachable has changed.
    std::function<void()> on_state_changed;
  };

  // node_index spreads the dials of a job's nodes.
  BackupLink(Scheduler& scheduler, Transport& transport, wire::BackupLocationT location,
             uint32_t node_index, Callbacks callbacks);
  BackupLink(const BackupLink&) = delete;
  BackupLink& operator=(const BackupLink&) = delete;
  ~BackupLink();

  // 0 between two links.
  LinkId get_id() const { return id_; }
  BackupState get_state() const;
  // False while the backup is silent, or has refused several connections in a row.
  bool is_reachable() const { return get_state() != BackupState::kSilent && !is_refused_; }

  // Connects after the gateways with a lower gateway_index.
  void open_link(uint32_t gateway_index);
  // Precedes the addition of an offer or request.
  void start_waiting();
  // While it is set, an idle link is probed, so that a silence is found before a get needs a value.
  void set_monitored(bool is_monitored);
  // Does nothing between two links.
  void send_frame(Frame frame);
  void record_progress();
  void handle_probe();
  // A reply of byte_count bytes has arrived, and leaves the backup's window.
  void acknowledge_reply(size_t byte_count);
  // was_waiting is the result of Callbacks::is_waiting before the link closed.
  void handle_close(CloseReason reason, bool was_waiting);

 private:
  bool is_waiting() const { return is_probing_ || callbacks_.is_waiting(); }
  void start_probe();
  void schedule_probe();
  void check_silence();
  void schedule_dial(Duration delay);
  void dial_backup();
  void send_acknowledgement();

  Transport& transport_;
  wire::BackupLocationT location_;
  Callbacks callbacks_;
  LinkId id_ = 0;
  uint32_t failure_count_ = 0;  // of links, since the last progress
  bool is_refused_ = false;
  bool is_probing_ = false;
  bool is_dial_spread_ = false;  // the pending dial has the whole dial_offset_
  size_t unacknowledged_bytes_ = 0;
  Duration dial_offset_;
  Duration silence_{};  // counted in runs of silence_timer_, so a pause of this node adds one
  Timer dial_timer_;
  Timer silence_timer_;
  Timer probe_timer_;
  Timer acknowledgement_timer_;
};

}  // namespace banyan

// Bounds the granted bytes that have yet to reach the backup, because they may queue on its host's
// link, which the root's heartbeats share.
//
// The window is about what arrives in 100 ms. That cannot fill the link while the uploads take
// longer at their senders, as beside a gateway's copies. So the bytes of a prompt answer, which
// shows that the link's queue is short, count four times (journal/backup-upload.md).
#pragma once

#include <map>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"

namespace banyan {

class UploadWindow {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(50);

  explicit UploadWindow(Scheduler& scheduler) : scheduler_(scheduler) {}

  bool is_full() const;
  uint32_t get_interval_count() const { return interval_count_; }
  void add_grant(LinkId link, size_t byte_count);
  // grant_interval is the result of get_interval_count at the slice's grant.
  void add_slice(LinkId link, uint32_t grant_interval, size_t byte_count);
  void remove_link(LinkId link) { senders_.erase(link); }
  // Every kInterval while there are uploads, and once without.
  void end_interval(bool has_uploads);

 private:
  struct Sender {
    std::optional<TimePoint> grant_time;  // of the first grant since its last slice
    bool is_prompt = false;
  };

  Scheduler& scheduler_;
  std::map<LinkId, Sender> senders_;
  // Those that have not arrived and count against the window, by interval.
  std::map<uint32_t, size_t> granted_bytes_;
  // These two halve in each interval.
  size_t received_bytes_ = 0;
  size_t prompt_bytes_ = 0;
  size_t interval_bytes_ = 0;  // not yet in received_bytes_
  uint32_t interval_count_ = 0;
  uint32_t idle_interval_count_ = 0;
};

}  // namespace banyan

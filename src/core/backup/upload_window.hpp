// Bounds the granted bytes that have yet to reach the backup, because they may queue on its host's
// link, which the root's heartbeats share. The window is about what arrives in 100 ms.
#pragma once

#include <map>

#include "core/base/scheduler.hpp"

namespace banyan {

class UploadWindow {
 public:
  static constexpr Duration kInterval = std::chrono::milliseconds(50);

  bool is_full() const;
  uint32_t get_interval_count() const { return interval_count_; }
  void add_grant(size_t byte_count) { granted_bytes_[interval_count_] += byte_count; }
  // grant_interval is the result of get_interval_count at the slice's grant.
  void add_slice(uint32_t grant_interval, size_t byte_count);
  // Every kInterval while there are uploads, and once without.
  void end_interval(bool has_uploads);

 private:
  // Those that have not arrived and count against the window, by interval.
  std::map<uint32_t, size_t> granted_bytes_;
  size_t received_bytes_ = 0;  // halves in each interval
  size_t interval_bytes_ = 0;  // not yet in received_bytes_
  uint32_t interval_count_ = 0;
  uint32_t idle_interval_count_ = 0;
};

}  // namespace banyan

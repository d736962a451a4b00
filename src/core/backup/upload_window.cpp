#include "core/backup/upload_window.hpp"

#include <algorithm>
#include <utility>

namespace banyan {
namespace {

constexpr size_t kMinWindowBytes = size_t{2} << 20;
// After so many intervals without a slice, the grants no longer count against the window.
constexpr uint32_t kMaxIdleIntervalCount = 5;

}  // namespace

bool UploadWindow::is_full() const {
  size_t byte_count = 0;
  for (const auto& [interval, interval_byte_count] : granted_bytes_) {
    byte_count += interval_byte_count;
  }
  return byte_count >= std::max(kMinWindowBytes, received_bytes_);
}

// A grant that a much later one has overtaken waits for its node, and not in this host's queues.
void UploadWindow::add_slice(uint32_t grant_interval, size_t byte_count) {
  if (const auto entry = granted_bytes_.find(grant_interval); entry != granted_bytes_.end()) {
    entry->second -= std::min(entry->second, byte_count);
  }
  std::erase_if(granted_bytes_, [&](const auto& entry) {
    return entry.second == 0 || entry.first + 1 < grant_interval;
  });
  interval_bytes_ += byte_count;
}

void UploadWindow::end_interval(bool has_uploads) {
  received_bytes_ = received_bytes_ / 2 + interval_bytes_;
  idle_interval_count_ = std::exchange(interval_bytes_, 0) == 0 ? idle_interval_count_ + 1 : 0;
  if (idle_interval_count_ == kMaxIdleIntervalCount || !has_uploads) {
    idle_interval_count_ = 0;
    granted_bytes_.clear();
  }
  ++interval_count_;
}

}  // namespace banyan

#include "core/backup/upload_window.hpp"

#include <algorithm>
#include <utility>

namespace banyan {
namespace {

constexpr size_t kMinWindowBytes = size_t{2} << 20;
// From a grant to its first slice. It is half of the queue that the window allows.
constexpr Duration kMaxPromptDelay = std::chrono::milliseconds(50);
constexpr size_t kExtraPromptWeight = 3;
// After so many intervals without a slice, the grants no longer count against the window.
constexpr uint32_t kMaxIdleIntervalCount = 5;

}  // namespace

bool UploadWindow::is_full() const {
  size_t byte_count = 0;
  for (const auto& [interval, interval_byte_count] : granted_bytes_) {
    byte_count += interval_byte_count;
  }
  return byte_count >=
         std::max(kMinWindowBytes, received_bytes_ + kExtraPromptWeight * prompt_bytes_);
}

void UploadWindow::add_grant(LinkId link, size_t byte_count) {
  granted_bytes_[interval_count_] += byte_count;
  std::optional<TimePoint>& grant_time = senders_[link].grant_time;
  if (!grant_time) grant_time = scheduler_.get_time();
}

// A grant that a much later one has overtaken waits for its node, and not in this host's queues.
void UploadWindow::add_slice(LinkId link, uint32_t grant_interval, size_t byte_count) {
  if (const auto entry = granted_bytes_.find(grant_interval); entry != granted_bytes_.end()) {
    entry->second -= std::min(entry->second, byte_count);
  }
  std::erase_if(granted_bytes_, [&](const auto& entry) {
    return entry.second == 0 || entry.first + 1 < grant_interval;
  });
  Sender& sender = senders_[link];
  if (const auto grant_time = std::exchange(sender.grant_time, std::nullopt)) {
    sender.is_prompt = scheduler_.get_time() - *grant_time < kMaxPromptDelay;
  }
  interval_bytes_ += byte_count;
  if (sender.is_prompt) prompt_bytes_ += byte_count;
}

void UploadWindow::end_interval(bool has_uploads) {
  received_bytes_ = received_bytes_ / 2 + interval_bytes_;
  prompt_bytes_ = has_uploads ? prompt_bytes_ / 2 : 0;
  idle_interval_count_ = std::exchange(interval_bytes_, 0) == 0 ? idle_interval_count_ + 1 : 0;
  if (idle_interval_count_ == kMaxIdleIntervalCount || !has_uploads) {
    idle_interval_count_ = 0;
    granted_bytes_.clear();
  }
  ++interval_count_;
}

}  // namespace banyan

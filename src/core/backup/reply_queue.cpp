#include "core/backup/reply_queue.hpp"

namespace banyan {
namespace {

constexpr Duration kWindowInterval = std::chrono::milliseconds(50);
constexpr size_t kIntervalsPerWindow = 4;
// A node that falls silent takes about this much of the window, for so many intervals.
constexpr size_t kMaxLinkBytes = size_t{512} << 10;
constexpr uint32_t kMaxIdleIntervalCount = 10;
// A retransmission timeout shows that the path is the bottleneck, and not a paused node. For so
// many intervals after one, idle links stay in the window, which may shrink to that of one link.
constexpr uint32_t kCongestedIntervalCount = 40;
constexpr uint32_t kIntervalsPerProbe = 40;

}  // namespace

void ReplyQueue::add_request(LinkId link, wire::BackupRequestT request) {
  Reader& reader = readers_[link];
  reader.requests.push_back(std::move(request));
  if (!std::exchange(reader.is_queued, true)) queued_links_.push_back(link);
  send_replies();
}

// A reply that has begun continues first, so that few connections are active at a time.
void ReplyQueue::handle_acknowledgement(LinkId link, size_t byte_count) {
  const auto entry = readers_.find(link);
  if (entry == readers_.end()) return;
  Reader& reader = entry->second;
  byte_count = std::min(byte_count, reader.unacknowledged_bytes);
  reader.unacknowledged_bytes -= byte_count;
  reader.idle_interval_count = 0;
  interval_bytes_ += byte_count;
  release_bytes(reader, byte_count);
  if (!reader.has_unsent_replies()) {
    if (reader.unacknowledged_bytes == 0) readers_.erase(entry);
  } else if (!std::exchange(reader.is_queued, true)) {
    queued_links_.insert(reader.frames.empty() ? queued_links_.end() : queued_links_.begin(), link);
  }
  send_replies();
}

void ReplyQueue::remove_link(LinkId link) {
  const auto entry = readers_.extract(link);
  if (!entry) return;
  counted_bytes_ -= entry.mapped().counted_bytes;
  send_replies();
}

void ReplyQueue::release_bytes(Reader& reader, size_t byte_count) {
  byte_count = std::min(byte_count, reader.counted_bytes);
  reader.counted_bytes -= byte_count;
  counted_bytes_ -= byte_count;
}

void ReplyQueue::send_replies() {
  for (; !queued_links_.empty() && counted_bytes_ < window_bytes_; queued_links_.pop_front()) {
    const auto entry = readers_.find(queued_links_.front());
    if (entry == readers_.end()) continue;
    auto& [link, reader] = *entry;
    reader.is_queued = false;
    while (reader.has_unsent_replies() && reader.unacknowledged_bytes < kMaxLinkBytes) {
      if (reader.frames.empty()) {
        build_replies_(link, reader.requests.front(), reader.frames);
        reader.requests.pop_front();
        continue;
      }
      const size_t byte_count = get_encoded_size(reader.frames.front());
      if (reader.counted_bytes == 0) reader.idle_interval_count = 0;
      reader.unacknowledged_bytes += byte_count;
      reader.counted_bytes += byte_count;
      counted_bytes_ += byte_count;
      transport_.send_frame(link, std::move(reader.frames.front()));
      reader.frames.pop_front();
    }
    if (reader.unacknowledged_bytes == 0) readers_.erase(entry);
  }
  if (!readers_.empty()) timer_.start_unless_pending(kWindowInterval, [this] { update_window(); });
}

void ReplyQueue::update_window() {
  const bool has_stalled_link = std::ranges::any_of(readers_, [&](const auto& entry) {
    const auto& [link, reader] = entry;
    return reader.counted_bytes > 0 && reader.idle_interval_count > 0 &&
           transport_.is_link_stalled(link);
  });
  if (has_stalled_link) congested_interval_count_ = kCongestedIntervalCount;
  const bool is_congested = congested_interval_count_ > 0;
  if (is_congested) --congested_interval_count_;
  window_bytes_ = std::max(
      is_congested ? kMaxLinkBytes : kMinWindowBytes,
      window_bytes_ - window_bytes_ / kIntervalsPerWindow + std::exchange(interval_bytes_, 0));
  const bool is_probe_due = ++interval_count_ % kIntervalsPerProbe == 0;
  for (auto& [link, reader] : readers_) {
    if (++reader.idle_interval_count >= kMaxIdleIntervalCount && !is_congested) {
      release_bytes(reader, SIZE_MAX);
    }
    if (is_probe_due && reader.is_queued) {
      transport_.send_frame(link, make_frame(wire::BackupProbeT{}));
    }
  }
  send_replies();
}

}  // namespace banyan

// Paces a backup's replies. After a mass failure all nodes ask at once, and replies to all of them
// would overflow a queue on the path, where some connections then starve in TCP's backoff.
//
// Links are served in the order of their requests, within a window of what the nodes acknowledge in
// 200 ms. The links that wait get a BackupProbe, which shows that the backup is not silent.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "wire/stream_generated.h"

namespace banyan {

class ReplyQueue {
 public:
  // Appends the frames that answer a request. It runs only once the window has space for some.
  using ReplyBuilder =
      std::function<void(LinkId, const wire::BackupRequestT&, std::deque<Frame>& frames)>;

  ReplyQueue(Scheduler& scheduler, Transport& transport, ReplyBuilder build_replies)
      : transport_(transport), build_replies_(std::move(build_replies)), timer_(scheduler) {}

  void add_request(LinkId link, wire::BackupRequestT request);
  void handle_acknowledgement(LinkId link, size_t byte_count);
  void remove_link(LinkId link);

 private:
  static constexpr size_t kMinWindowBytes = size_t{2} << 20;

  struct Reader {
    bool has_unsent_replies() const { return !requests.empty() || !frames.empty(); }

    std::deque<wire::BackupRequestT> requests;
    std::deque<Frame> frames;
    size_t unacknowledged_bytes = 0;
    size_t counted_bytes = 0;  // the part of those that counts against the window
    uint32_t idle_interval_count = 0;
    bool is_queued = false;
  };

  void release_bytes(Reader& reader, size_t byte_count);
  void send_replies();
  void update_window();

  Transport& transport_;
  ReplyBuilder build_replies_;
  std::map<LinkId, Reader> readers_;  // with unsent or unacknowledged replies
  std::deque<LinkId> queued_links_;   // may have closed
  size_t window_bytes_ = kMinWindowBytes;
  size_t counted_bytes_ = 0;
  size_t interval_bytes_ = 0;  // acknowledged since the last update_window
  uint32_t interval_count_ = 0;
  uint32_t congested_interval_count_ = 0;  // that remain after the last retransmission
  Timer timer_;
};

}  // namespace banyan

#include "daemon/root/launcher_link.hpp"

#include "os/process/process.hpp"
#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHeartbeatInterval = 1s;
// Above this many queued bytes, the ranks' output is paused.
constexpr size_t kMaxQueuedBytes = size_t{1} << 20;
constexpr std::chrono::seconds kFinishedRootTimeout{8};
// A cold launch whose events are unwritten for this long after its last result reports a failure.
constexpr Duration kLogTimeout = 5s;

}  // namespace

LauncherLink::LauncherLink(asio::io_context& context, Scheduler& scheduler,
                           os::FileDescriptor socket, Callbacks callbacks)
    : scheduler_(scheduler),
      callbacks_(std::move(callbacks)),
      stream_(context, std::move(socket),
              {.on_frame = callbacks_.on_frame,
               .on_closed = callbacks_.on_finished,
               .on_drained = [this] { handle_drained(); }}),
      heartbeat_timer_(scheduler) {
  heartbeat_timer_.start(kHeartbeatInterval, [this] { send_heartbeat(); });
}

void LauncherLink::send_heartbeat() {
  heartbeat_timer_.start(kHeartbeatInterval, [this] { send_heartbeat(); });
  renew_kill_timeout();
  if (stream_.get_queued_bytes() == 0) stream_.send_frame(make_frame(wire::RootHeartbeatT{}));
  if (auto text = callbacks_.describe_progress()) {
    stream_.send_frame(make_frame(wire::LaunchStatusT{.text = std::move(*text)}));
  }
}

void LauncherLink::send_frame(const Frame& frame) {
  stream_.send_frame(frame);
  if (job_count_ == 0) return;
  if (frame.type == kFrameType<wire::JobFinished>) ++result_count_;
  renew_kill_timeout();
  if (stream_.get_queued_bytes() > kMaxQueuedBytes) callbacks_.on_backpressure(true);
}

void LauncherLink::send_after_log_flush(const Frame& frame) {
  const auto send_result = [this, frame, is_sent = std::make_shared<bool>()](bool is_written) {
    if (std::exchange(*is_sent, true)) return;
    if (!is_written) stream_.send_frame(make_frame(wire::EventLogFailedT{}));
    send_frame(frame);
  };
  callbacks_.flush_event_log(send_result);
  scheduler_.schedule_task(kLogTimeout, [send_result] { send_result(/*is_written=*/false); });
}

// The launcher, which kills a frozen root, may exit as soon as it has the last result.
void LauncherLink::renew_kill_timeout() const {
  if (has_sent_all_results()) os::set_kill_timeout(kFinishedRootTimeout);
}

void LauncherLink::handle_drained() {
  if (job_count_ == 0) return;
  callbacks_.on_backpressure(false);
  if (has_sent_all_results()) callbacks_.on_finished();
}

}  // namespace banyan

#include "cli/resident/root_relay.hpp"

#include <csignal>

#include "core/admission/client_timing.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{1} << 20;

}  // namespace

RootRelay::RootRelay(TreeClient& tree, const wire::SubmitOptionsT& options,
                     os::FileDescriptor socket)
    : connection_(tree.get_connection()),
      submitter_(tree.get_scheduler(), connection_, options,
                 {.on_frame = std::bind_front(&RootRelay::forward_to_launcher, this)}),
      launcher_(tree.get_context(), std::move(socket),
                {.on_frame = std::bind_front(&RootRelay::forward_to_root, this),
                 .on_closed = [this] { connection_.close_links(); },
                 .on_drained = [this] { submitter_.set_output_paused(false); }}),
      heartbeat_timer_(tree.get_scheduler()) {
  send_heartbeat();
}

void RootRelay::forward_to_root(const Frame& frame) {
  submitter_.send_request(frame);
  // After a second termination signal the launcher does not wait for a search.
  const auto* abort = get_header<wire::AbortJob>(frame);
  if (abort != nullptr && abort->signal_number() == SIGKILL) heartbeat_timer_.cancel();
}

void RootRelay::forward_to_launcher(const Frame& frame) {
  launcher_.send_frame(frame);
  if (launcher_.get_queued_bytes() > kMaxQueuedBytes) submitter_.set_output_paused(true);
}

// The Submitter decides when the tree is lost.
void RootRelay::send_heartbeat() {
  heartbeat_timer_.start(client_timing::kHeartbeatInterval, [this] {
    if (launcher_.get_queued_bytes() == 0) launcher_.send_frame(make_frame(wire::RootHeartbeatT{}));
    send_heartbeat();
  });
}

}  // namespace banyan::cli

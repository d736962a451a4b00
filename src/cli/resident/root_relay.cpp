#include "cli/resident/root_relay.hpp"

namespace banyan::cli {

RootRelay::RootRelay(asio::io_context& context, TreeConnection& connection,
                     os::FileDescriptor socket)
    : connection_(connection) {
  launcher_.emplace(context, std::move(socket),
                    net::FrameStream::Callbacks{
                        .on_frame = [this](const Frame& frame) { connection_.send_frame(frame); },
                        .on_closed = [this] { connection_.close_link(); },
                        .on_drained = [this] { handle_progress(); }});
  const auto on_closed = [this] {
    is_root_lost_ = true;
    handle_progress();
  };
  connection.set_callbacks(
      {.on_frame = std::bind_front(&RootRelay::forward_to_launcher, this), .on_closed = on_closed});
}

void RootRelay::forward_to_launcher(const Frame& frame) {
  if (launcher_) launcher_->send_frame(frame);
  handle_progress();
}

void RootRelay::handle_progress() {
  if (!launcher_) return;
  const size_t queued_bytes = launcher_->get_queued_bytes();
  connection_.release_frames(queued_bytes);
  if (is_root_lost_ && queued_bytes == 0) launcher_.reset();
}

}  // namespace banyan::cli

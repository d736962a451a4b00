#include "net/local/pair_transport.hpp"

#include <poll.h>

#include <asio/post.hpp>

#include "os/io/descriptor_passing.hpp"
#include "os/io/io.hpp"

namespace banyan::net {

PairTransport::PairTransport(asio::io_context& context, os::FileDescriptor inherited_socket)
    : context_(context), inherited_socket_(context, inherited_socket.release()) {}

void PairTransport::set_handler(LinkHandler* handler) {
  handler_ = handler;
  for (auto& [link, entry] : links_) {
    if (entry.stream) entry.stream->set_reading_paused(handler == nullptr);
  }
  wait_for_link();
}

LinkId PairTransport::open_link(const Endpoint& /*endpoint*/, uint64_t /*incarnation*/) {
  ++opened_count_;
  try {
    auto [own_end, peer_end] = os::create_socket_pair();
    // If this fails, own_end reaches the end of its stream.
    os::send_descriptor(inherited_socket_.native_handle(), peer_end.get());
    return add_link(std::move(own_end), /*is_connected=*/false);
  } catch (const std::system_error&) {
    links_.try_emplace(++last_link_);
    asio::post(context_, [weak_self = weak_from_this(), link = last_link_] {
      if (const auto self = weak_self.lock()) self->handle_closed(link);
    });
    return last_link_;
  }
}

void PairTransport::send_frame(LinkId link, Frame frame) {
  const auto entry = links_.find(link);
  if (entry == links_.end() || !entry->second.stream) return;
  sent_bytes_ += get_encoded_size(frame);
  entry->second.stream->send_frame(std::move(frame));
}

LinkId PairTransport::add_link(os::FileDescriptor socket, bool is_connected) {
  const LinkId link = ++last_link_;
  Link& entry = links_[link];
  entry.is_connected = is_connected;
  entry.stream.emplace(
      context_, std::move(socket),
      FrameStream::Callbacks{.on_frame = std::bind_front(&PairTransport::handle_frame, this, link),
                             .on_closed = [this, link] { handle_closed(link); }});
  entry.stream->set_reading_paused(handler_ == nullptr);
  return link;
}

void PairTransport::wait_for_link() {
  if (handler_ == nullptr || std::exchange(is_accept_pending_, true)) return;
  inherited_socket_.async_wait(asio::posix::descriptor_base::wait_read,
                               [weak_self = weak_from_this()](asio::error_code) {
                                 if (const auto self = weak_self.lock()) self->accept_link();
                               });
}

void PairTransport::accept_link() {
  is_accept_pending_ = false;
  if (handler_ == nullptr) return;
  if (os::FileDescriptor socket = os::receive_descriptor(inherited_socket_.native_handle())) {
    send_frame(add_link(std::move(socket), /*is_connected=*/true), Frame{});
  } else if (has_peer_exited()) {
    return;
  }
  wait_for_link();
}

bool PairTransport::has_peer_exited() {
  pollfd event{.fd = inherited_socket_.native_handle()};
  return ::poll(&event, 1, 0) == 1 && (event.revents & POLLHUP) != 0;
}

void PairTransport::handle_frame(LinkId link, const Frame& frame) {
  received_bytes_ += get_encoded_size(frame);
  if (std::exchange(links_.at(link).is_connected, true)) {
    handler_->on_frame(link, frame);
  } else {
    handler_->on_link_connected(link);
  }
}

void PairTransport::handle_closed(LinkId link) {
  const auto entry = links_.extract(link);
  if (!entry || handler_ == nullptr) return;
  if (entry.mapped().is_connected) {
    handler_->on_link_closed(link, CloseReason::kReset, "the peer closed the connection");
  } else if (has_peer_exited()) {
    handler_->on_link_closed(link, CloseReason::kRefused, "the peer has exited");
  } else {
    handler_->on_link_closed(link, CloseReason::kUnreachable, "cannot pass a socket to the peer");
  }
}

}  // namespace banyan::net

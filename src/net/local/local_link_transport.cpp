#include "net/local/local_link_transport.hpp"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "os/process/user_id.hpp"

namespace banyan::net {
namespace {

std::string get_socket_name(uint64_t incarnation) {
  return fmt::format("banyan-root/{:016x}", incarnation);
}

}  // namespace

LocalLinkTransport::LocalLinkTransport(asio::io_context& context, ByteSpan key,
                                       std::function<Transport&()> get_remote_transport)
    : context_(context),
      key_(Bytes::copy_from(key)),
      get_remote_transport_(std::move(get_remote_transport)) {}

void LocalLinkTransport::set_handler(LinkHandler* handler) {
  handler_ = handler;
  if (remote_transport_ != nullptr) remote_transport_->set_handler(handler);
  if (!own_incarnation_) return;
  get_remote_transport();
  try {
    listener_.emplace(context_, get_socket_name(*own_incarnation_),
                      [this](os::FileDescriptor socket) {
                        add_link(std::move(socket), /*is_authenticated=*/false);
                      });
  } catch (const std::system_error&) {
    return;
  }
}

Transport& LocalLinkTransport::get_remote_transport() {
  if (remote_transport_ == nullptr) {
    remote_transport_ = &get_remote_transport_();
    remote_transport_->set_handler(handler_);
  }
  return *remote_transport_;
}

LinkId LocalLinkTransport::open_link(const Endpoint& endpoint, uint64_t incarnation) {
  os::FileDescriptor socket = connect_user_socket(get_socket_name(incarnation));
  if (!socket || os::has_ambiguous_user_id()) {
    return get_remote_transport().open_link(endpoint, incarnation);
  }
  const LinkId link = add_link(std::move(socket), /*is_authenticated=*/true);
  send_frame(link, {.payload = key_});
  return link;
}

void LocalLinkTransport::send_frame(LinkId link, Frame frame) {
  if (const auto entry = links_.find(link); entry != links_.end()) {
    entry->second.stream->send_frame(std::move(frame));
  } else if (remote_transport_ != nullptr) {
    remote_transport_->send_frame(link, std::move(frame));
  }
}

void LocalLinkTransport::close_link(LinkId link) {
  if (links_.erase(link) == 0 && remote_transport_ != nullptr) remote_transport_->close_link(link);
}

void LocalLinkTransport::abort_link(LinkId link) {
  if (links_.erase(link) == 0 && remote_transport_ != nullptr) remote_transport_->abort_link(link);
}

bool LocalLinkTransport::is_link_stalled(LinkId link) const {
  return remote_transport_ != nullptr && remote_transport_->is_link_stalled(link);
}

LinkId LocalLinkTransport::add_link(os::FileDescriptor socket, bool is_authenticated) {
  const LinkId link = next_link_++;
  Link& entry = links_[link];
  entry.is_authenticated = is_authenticated;
  entry.stream.emplace(context_, std::move(socket),
                       FrameStream::Callbacks{.on_frame = std::bind_front(
                                                  &LocalLinkTransport::handle_frame, this, link),
                                              .on_closed = [this, link] { handle_closed(link); }});
  return link;
}

void LocalLinkTransport::handle_frame(LinkId link, const Frame& frame) {
  if (std::exchange(links_.at(link).is_authenticated, true)) {
    handler_->on_frame(link, frame);
  } else if (frame.payload.size() != key_.size() ||
             CRYPTO_memcmp(frame.payload.data(), key_.data(), key_.size()) != 0) {
    links_.erase(link);
  }
}

void LocalLinkTransport::handle_closed(LinkId link) {
  if (links_.extract(link).mapped().is_authenticated) {
    handler_->on_link_closed(link, CloseReason::kRefused, "the peer closed the connection");
  }
}

}  // namespace banyan::net

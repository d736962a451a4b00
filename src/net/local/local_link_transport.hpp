// Links between a resident tree's root and the clients on its machine, which need no TLS. All other
// links belong to a remote transport.
//
// The root listens on an abstract Unix socket that is named after its incarnation. Both ends
// require the other to have their user id, and a client's first frame carries the tree's key.
#pragma once

#include <map>
#include <optional>

#include "core/base/transport.hpp"
#include "net/local/frame_stream.hpp"
#include "net/local/user_socket.hpp"

namespace banyan::net {

// It never calls on_link_connected for a local link. No network can break one, so it closes with
// kRefused.
class LocalLinkTransport final : public Transport {
 public:
  // get_remote_transport runs once, when that transport is first needed.
  LocalLinkTransport(asio::io_context& context, ByteSpan key,
                     std::function<Transport&()> get_remote_transport);

  // Makes set_handler accept links of both kinds. If the socket cannot be created, local clients
  // use the remote transport too.
  void enable_incoming_links(uint64_t incarnation) { own_incarnation_ = incarnation; }

  void set_handler(LinkHandler* handler) override;
  LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override;
  void send_frame(LinkId link, Frame frame) override;
  void close_link(LinkId link) override;
  void abort_link(LinkId link) override;
  bool is_link_stalled(LinkId link) const override;
  void report_silence() override {
    if (remote_transport_ != nullptr) remote_transport_->report_silence();
  }

 private:
  // The remote transport's ids stay below this.
  static constexpr LinkId kFirstLocalLink = LinkId{1} << 63;

  struct Link {
    std::optional<FrameStream> stream;
    bool is_authenticated = false;
  };

  Transport& get_remote_transport();
  LinkId add_link(os::FileDescriptor socket, bool is_authenticated);
  void handle_frame(LinkId link, const Frame& frame);
  void handle_closed(LinkId link);

  asio::io_context& context_;
  Bytes key_;
  std::function<Transport&()> get_remote_transport_;
  Transport* remote_transport_ = nullptr;
  LinkHandler* handler_ = nullptr;
  std::optional<uint64_t> own_incarnation_;
  std::optional<UserSocketListener> listener_;
  LinkId next_link_ = kFirstLocalLink;
  std::map<LinkId, Link> links_;
};

}  // namespace banyan::net

#pragma once

#include <gmock/gmock.h>

#include <asio/io_context.hpp>
#include <map>
#include <set>

#include "net/address.hpp"
#include "net/tcp/network.hpp"

namespace banyan::test {

using namespace std::chrono_literals;

// The payload is a function of `type` and the byte's offset.
inline Frame make_test_frame(uint32_t type, size_t payload_size) {
  return {type, Bytes::copy_from(as_byte_span("header")),
          Bytes::create(payload_size, [&](uint8_t* data) {
            for (size_t index = 0; index < payload_size; ++index) {
              data[index] = (index + type) % 251;
            }
          })};
}

inline bool is_intact(const Frame& frame, size_t payload_size) {
  return as_string_view(frame.header.get_span()) == "header" &&
         std::ranges::equal(frame.payload.get_span(),
                            make_test_frame(frame.type, payload_size).payload.get_span());
}

template <typename Predicate>
bool run_until(asio::io_context& context, Predicate predicate,
               std::chrono::milliseconds timeout = 20s) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (!predicate() && std::chrono::steady_clock::now() < deadline) {
    context.restart();
    context.run_one_for(5ms);
  }
  return predicate();
}

inline net::NetworkOptions make_options(uint64_t incarnation) {
  return {.key = {1, 2, 3}, .incarnation = incarnation, .interface = "lo"};
}

struct LinkRecorder : LinkHandler {
  void on_link_connected(LinkId link) override { connected_links.insert(link); }
  void on_frame(LinkId link, const Frame& frame) override {
    last_link = link;
    frames.push_back(frame);
  }
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override {
    EXPECT_TRUE(close_reasons.emplace(link, reason).second);
    close_detail = detail;
  }

  std::set<LinkId> connected_links;
  std::vector<Frame> frames;
  LinkId last_link = 0;
  std::map<LinkId, CloseReason> close_reasons;
  std::string close_detail;
};

// A Network that records the events of one service.
struct Peer : LinkRecorder {
  Peer(asio::io_context& context, const net::NetworkOptions& options,
       net::Service service = net::Service::kMesh)
      : incarnation(options.incarnation),
        network(context, context, options),
        transport(network.get_transport(service)) {
    transport.set_handler(this);
  }
  Peer(asio::io_context& context, net::PairSockets sockets)
      : network(context, context, std::move(sockets)),
        transport(network.get_transport(net::Service::kMesh)) {
    transport.set_handler(this);
  }

  LinkId open_link(const Peer& other) {
    return transport.open_link(other.network.get_endpoint(), other.incarnation);
  }

  uint64_t incarnation = 0;
  net::Network network;
  Transport& transport;
};

class NetworkFixture : public testing::Test {
 protected:
  std::optional<CloseReason> wait_until_closed(Peer& peer, LinkId link) {
    if (!run_until(context_, [&] { return peer.close_reasons.contains(link); })) {
      return std::nullopt;
    }
    return peer.close_reasons[link];
  }

  bool transfer_frame(Peer& source, LinkId link, Peer& destination) {
    const size_t frame_count = destination.frames.size();
    source.transport.send_frame(link, make_test_frame(1, 10));
    return run_until(context_, [&] { return destination.frames.size() > frame_count; });
  }

  asio::io_context context_;
};

}  // namespace banyan::test

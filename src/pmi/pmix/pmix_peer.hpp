#pragma once

#include <memory>

#include "net/local/frame_stream.hpp"

namespace banyan::pmi {

// A daemon's connection to banyan-pmix, or to one program that has banyan's own PMIx client.
using Peer = std::weak_ptr<net::FrameStream>;

// Does nothing once the connection is closed.
inline void send_to_peer(const Peer& peer, Frame frame) {
  if (const auto stream = peer.lock()) stream->send_frame(std::move(frame));
}

}  // namespace banyan::pmi

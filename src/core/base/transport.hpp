// Connections as the protocols see them: authenticated, ordered streams of frames that may close
// at any time and then lose a suffix of what was sent. src/net implements this over TCP and TLS.
#pragma once

#include <cstdint>
#include <string>

#include "wire/common_generated.h"
#include "wire/frame.hpp"

namespace banyan {

using Endpoint = wire::EndpointT;
using LinkId = uint64_t;  // never 0, never reused

enum class CloseReason : uint8_t {
  // The process is gone: the address that is known to be the peer's, or every address, refused the
  // connection or answered with another identity. Without a known address, one on the tree's
  // network
  // suffices if the others are unreachable.
  kRefused,
  // No connection could be made, or the peer's kernel stopped acknowledging data.
  kUnreachable,
  // End of stream, a reset or a protocol error.
  kReset,
};

// No callback runs inside a call to the Transport.
class LinkHandler {
 public:
  virtual ~LinkHandler() = default;
  // The handshake of an outgoing link has completed. An incoming link appears with its first frame.
  virtual void on_link_connected(LinkId link) = 0;
  virtual void on_frame(LinkId link, const Frame& frame) = 0;
  // The last event of a link. `detail` is for error messages.
  virtual void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) = 0;
};

// A process has one Transport per service (launch, membership, mesh), all behind one port. A link
// joins the same service of two processes.
class Transport {
 public:
  virtual ~Transport() = default;
  // Incoming links wait, unread, until a handler is set.
  virtual void set_handler(LinkHandler* handler) = 0;
  // Connects to the process whose incarnation id is `incarnation`. There is no connect timeout, and
  // a paused peer completes the handshake when it resumes: the caller closes what it abandons.
  virtual LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) = 0;
  // Queues a frame, also on a link that is still connecting. Ignores closed links. Frames queued in
  // one event are written together. The callers' flow control bounds the queue.
  virtual void send_frame(LinkId link, Frame frame) = 0;
  // Writes the queued frames that the link accepts without blocking, and runs no other handler.
  virtual void flush_link(LinkId /*link*/) {}
  // Ends the link without a further event. If it is connected, queued frames are still sent, on a
  // best-effort basis.
  virtual void close_link(LinkId link) = 0;
  // Like close_link, but may discard the queued frames. The peer then finds the link reset or
  // stalled. After close_link on a lossy path, its frames can be acknowledged and dropped for
  // seconds.
  virtual void abort_link(LinkId link) { close_link(link); }
  // Whether the peer's kernel has yet to answer the connect, or a retransmission. The link may then
  // stay silent long after the network has recovered. A slow or paused peer stalls no link.
  // A mesh link also stalls while its newest segment, of data or handshake, is unanswered for 0.4
  // s.
  virtual bool is_link_stalled(LinkId /*link*/) const { return false; }
  // From now on `link` also stalls while it is idle, from 1 s after its last input. That costs a
  // keepalive and its acknowledgement in each idle second.
  virtual void enable_keepalive(LinkId /*link*/) {}
  // Reports that the peer's heartbeats on an open link are overdue. Only the peer can see whether
  // its writes have stalled, so new links use small segments, as after a stall.
  virtual void report_silence() {}
};

}  // namespace banyan

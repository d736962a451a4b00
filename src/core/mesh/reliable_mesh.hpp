// A Mesh over a Transport, with one MeshSession per peer and channel.
//
// A link starts with a hello, which must match the node table. A session carries the sender's view
// ahead of the first frame sent under it. Any node relays frames for two others, over direct links
// only. A dead node's sessions are dropped, and it is sent the view whenever it makes contact.
//
// A declaration can use most of the 10 s in which ranks must learn of a death. For 5 s after one,
// control sessions therefore look for a relay after 0.5 s without an acknowledgement.
#pragma once

#include <map>
#include <memory>

#include "core/base/transport.hpp"
#include "core/mesh/mesh.hpp"
#include "core/mesh/mesh_session.hpp"

namespace banyan {

class ReliableMesh : public Mesh, private LinkHandler, private MeshSession::Carrier {
 public:
  // Becomes the handler of `transport`, which must outlive the mesh.
  ReliableMesh(Scheduler& scheduler, Transport& transport,
               const std::shared_ptr<const NodeTable>& table, NodeIndex self);
  ReliableMesh(const ReliableMesh&) = delete;
  ReliableMesh& operator=(const ReliableMesh&) = delete;
  ~ReliableMesh() override;

  void send_frame(NodeIndex peer, Channel channel, Frame frame) override;
  void open_channel(NodeIndex peer, Channel channel) override;
  void flush_channel(NodeIndex peer, Channel channel) override;
  void share_link(NodeIndex peer, Channel channel) override;
  void copy_retained_payloads(const std::function<bool(const Bytes&)>& is_selected) override;
  void flush_acknowledgements() override;
  // Writes the reports that are queued on the direct link to the control parent.
  void flush_parent_link();
  // An outage has ended: replaces the control links that it has left in a backoff.
  void redial_stalled_links();
  // `sender` takes this node's requests to the root's handle_dial_request, outside the mesh.
  void set_dial_request_sender(std::function<void(const wire::MeshDialRequestT&)> sender) {
    dial_request_sender_ = std::move(sender);
  }
  void handle_dial_request(const wire::MeshDialRequestT& request);
  // By node: one that reaches it. Searches for a relay from or to that node always include it.
  void set_known_relays(std::map<NodeIndex, NodeIndex> relays) {
    known_relays_ = std::move(relays);
  }
  uint64_t get_resent_frame_count() const { return resent_frame_count_; }

 private:
  struct Session : MeshSession {
    using MeshSession::MeshSession;

    uint64_t sent_view_epoch = 0;
    Sender sender{get_peer(), 0, 0};
  };

  struct Link {
    Session* session;
    uint64_t next_sequence = 0;
  };

  Session& get_session(NodeIndex peer, Channel channel);
  bool is_peer(NodeIndex node) const;
  bool is_dead(NodeIndex node) const { return get_view().dead_nodes.contains(node); }
  void handle_view_change(const IndexSet& newly_dead_nodes);
  void schedule_stall_check(Duration delay, uint32_t remaining_count);
  void fence_link(LinkId link);
  void handle_hello(LinkId link, const Frame& frame);
  void handle_relay(const Session& carrying_session, const wire::MeshRelay& relay,
                    const Frame& frame);
  void handle_forward(const wire::MeshForward& header, const Frame& frame);
  void forward_frame(NodeIndex destination, Frame frame);
  void deliver_frame(Session& session, MeshRoute route, const Frame& frame, uint64_t sequence);
  void send_direct(NodeIndex peer, Channel channel, Frame frame);
  Frame wrap_frame(NodeIndex destination, const Frame& frame, uint64_t sequence) const;

  void on_link_connected(LinkId link) override;
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  LinkId open_link(MeshSession& session) override;
  void close_link(LinkId link) override;
  void abort_link(LinkId link) override;
  bool is_link_stalled(LinkId link) const override { return transport_.is_link_stalled(link); }
  void send_on_route(const MeshSession& session, MeshRoute route, Frame frame,
                     uint64_t sequence) override;
  std::optional<NodeIndex> select_relay(NodeIndex peer, uint32_t& cursor) const override;
  std::optional<NodeIndex> find_known_relay(NodeIndex peer) const override;
  bool has_root_relayed() const override;
  void request_dial(const MeshSession& session, NodeIndex dialer) override;
  void count_resent_frames(uint64_t frame_count) override { resent_frame_count_ += frame_count; }

  Transport& transport_;
  std::map<std::pair<NodeIndex, Channel>, Session> sessions_;
  std::map<LinkId, Link> links_;
  Frame view_frame_;
  std::map<NodeIndex, NodeIndex> known_relays_;
  std::function<void(const wire::MeshDialRequestT&)> dial_request_sender_;
  Timer stall_check_timer_{get_scheduler()};
  uint64_t resent_frame_count_ = 0;
  std::optional<TimePoint> root_relay_time_;
  bool is_fenced_out_ = false;
};

}  // namespace banyan

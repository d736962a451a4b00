// Carries packets between nodes along the routes of routes.hpp. It knows nothing of jobs or ranks.
//
// Packets of one pair of nodes and one lane arrive once and in order, unless a node on their route
// dies. Each lane has its own connections, so that an express packet never waits in a socket behind
// bulk data. Each direction of a link has a window, whose credit returns when the packet has left
// the next node. A destination takes every packet at once, so credit cannot deadlock. A death
// removes only the links of the dead node, so the credit of other links stays valid.
//
// Busy express links are paced (batch_pacer.hpp). A node with many of them also delays its replies
// and sends them together, which limits the share of its time that it spends on frames.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "core/mesh/mesh.hpp"
#include "core/messaging/batch_pacer.hpp"
#include "core/messaging/fair_queue.hpp"
#include "core/messaging/routes.hpp"

namespace banyan::messaging {

class Router {
 public:
  using PacketHandler = std::function<void(Lane, const wire::PacketHeader&, ByteSpan body)>;

  Router(Mesh& mesh, PacketHandler handler);

  // The destination is another live node. The packet may wait for flush_links.
  void send_packet(Lane lane, const wire::PacketHeader& header, const Bytes& body);
  void flush_links();
  // The nodes after this one on the route to `destination`.
  std::vector<NodeIndex> get_route(NodeIndex destination, Lane lane) const;
  void remove_nodes(const IndexSet& dead_nodes);

 private:
  struct WaitingPacket {
    wire::PacketHeader header;
    Bytes body;
    NodeIndex previous_hop;
  };
  struct Link {
    NodeIndex neighbour = 0;
    Lane lane = Lane::Express;
    uint32_t window = 0;
    BatchPacer pacer;
    TimePoint request_time;
    uint32_t used_credit = 0;
    uint32_t credit_to_return = 0;
    FairQueue<uint64_t, WaitingPacket> waiting_packets;  // by origin and destination
    std::vector<wire::PacketHeader> batch_headers;
    std::vector<uint8_t> batch_bodies;
    bool needs_flush = false;

    bool must_return_credit() const { return credit_to_return >= window / 4; }
  };

  const Routes& get_routes(Lane lane) const {
    return lane == Lane::Bulk ? bulk_routes_ : express_routes_;
  }
  bool is_live_node(NodeIndex node) const;
  Link& get_link(NodeIndex neighbour, Lane lane);
  Link& get_outgoing_link(NodeIndex destination, Lane lane);
  void handle_batch(NodeIndex neighbour, const wire::PacketBatch& batch, const Bytes& bodies);
  void handle_packet(Link& incoming_link, const wire::PacketHeader& header, const Bytes& bodies,
                     size_t offset);
  void transmit_packet(Link& link, const wire::PacketHeader& header, const Bytes& bodies,
                       size_t offset);
  void transmit_waiting_packets(Link& link);
  void return_credit(Link& link, const wire::PacketHeader& header);
  void return_credit(Lane lane, const WaitingPacket& packet);
  void mark_for_flush(Link& link);
  void update_pacer(Link& link, BatchPacer::Flags flags);
  Duration get_reply_delay() const;
  void send_replies();
  void send_batch(Link& link);
  void send_batch(Link& link, Bytes bodies);

  Mesh& mesh_;
  PacketHandler handler_;
  Routes express_routes_;
  Routes bulk_routes_;
  std::map<std::pair<NodeIndex, Lane>, Link> links_;
  std::unordered_map<NodeIndex, std::array<Link*, 2>> links_by_destination_;  // and lane
  std::vector<Link*> links_to_flush_;
  std::vector<Link*> links_to_reply_;
  // Estimates the cost of one frame. The initial value is also the upper limit.
  Duration min_round_trip_ = std::chrono::milliseconds(2);
  Timer reply_timer_{mesh_.get_scheduler()};
  flatbuffers::FlatBufferBuilder builder_;
};

}  // namespace banyan::messaging

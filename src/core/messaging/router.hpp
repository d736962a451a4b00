// Carries packets between nodes along the routes of routes.hpp. It knows nothing of jobs or ranks.
//
// Packets of one pair of nodes and one lane arrive once and in order, unless a node on their route
// dies. Each lane has its own connections, so that an express packet never waits in a socket behind
// bulk data. Each direction of a link has a window, whose credit returns when the packet has left
// the next node. A destination takes every packet at once, so credit cannot deadlock. A death
// removes only the links of the dead node, so the credit of other links stays valid.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "core/mesh/mesh.hpp"
#include "core/messaging/fair_queue.hpp"
#include "wire/messaging_generated.h"

namespace banyan::messaging {

using wire::Lane;

class Router {
 public:
  using PacketHandler = std::function<void(Lane, const wire::PacketHeader&, ByteSpan body)>;

  Router(Mesh& mesh, PacketHandler handler);

  // The destination is another live node. The packet may wait for flush_links.
  void send_packet(Lane lane, const wire::PacketHeader& header, const Bytes& body);
  void flush_links();
  // The nodes after this one on the route to `destination`.
  std::vector<NodeIndex> get_route(NodeIndex destination) const;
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
    uint32_t used_credit = 0;
    uint32_t credit_to_return = 0;
    FairQueue<uint64_t, WaitingPacket> waiting_packets;  // by origin and destination
    std::vector<wire::PacketHeader> batch_headers;
    std::vector<uint8_t> batch_bodies;
    bool needs_flush = false;
  };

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
  void send_batch(Link& link, Bytes bodies);

  Mesh& mesh_;
  PacketHandler handler_;
  uint32_t bulk_window_;
  std::map<std::pair<NodeIndex, Lane>, Link> links_;
  std::unordered_map<NodeIndex, std::array<Link*, 2>> links_by_destination_;  // and lane
  std::vector<Link*> links_to_flush_;
  flatbuffers::FlatBufferBuilder builder_;
};

}  // namespace banyan::messaging

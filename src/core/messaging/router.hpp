// Carries packets between nodes along the routes of routes.hpp. It knows nothing of jobs or ranks.
//
// Packets of one pair of nodes and one lane arrive once and in order, unless a node on their route
// dies. Each lane has its own connections, so that an express packet never waits in a socket behind
// bulk data. Each direction of a link has a window, whose credit returns when the packet has left
// the next node. A destination takes every packet at once, so credit cannot deadlock. A death
// removes only the links of the dead node, so the credit of other links stays valid.
//
// A link transmits all that is queued for it at once, at most as often as lane_pacer.hpp allows.
#pragma once

#include <array>
#include <functional>
#include <map>
#include <unordered_map>
#include <vector>

#include "core/mesh/mesh.hpp"
#include "core/messaging/fair_queue.hpp"
#include "core/messaging/lane_pacer.hpp"
#include "core/messaging/routes.hpp"

namespace banyan::messaging {

class Router {
 public:
  using PacketHandler = std::function<void(const wire::PacketHeader&, ByteSpan body)>;
  // May call send_packet.
  using PacketSource = std::function<void(NodeIndex destination)>;

  Router(Mesh& mesh, PacketHandler handler, PacketSource source);

  // The destination is another live node. The packet waits for flush_links, and then for pacing.
  void send_packet(Lane lane, const wire::PacketHeader& header, const Bytes& body);
  // Runs the PacketSource just before the link to `destination` transmits, so that a packet can
  // grow while it waits. remove_nodes cancels all such calls.
  void schedule_packet(Lane lane, NodeIndex destination);
  void flush_links();
  // The nodes after this one on the route to `destination`.
  std::vector<NodeIndex> get_route(NodeIndex destination, Lane lane) const;
  bool has_relays(Lane lane) const { return get_routes(lane).get_relay_link_count() > 0; }
  void remove_nodes(const IndexSet& dead_nodes);

 private:
  struct WaitingPacket {
    wire::PacketHeader header;
    Bytes body;
    NodeIndex previous_hop;
  };
  struct Batch {
    std::vector<wire::PacketHeader> headers;
    Bytes bodies;
  };
  struct Link {
    NodeIndex neighbour = 0;
    Lane lane = Lane::Express;
    uint32_t window = 0;
    LanePacer::LinkState pacing;
    uint32_t used_credit = 0;
    uint32_t credit_to_return = 0;
    FairQueue<uint64_t, WaitingPacket> waiting_packets;  // by origin and destination
    std::vector<wire::PacketHeader> batch_headers;
    std::vector<uint8_t> batch_bodies;
    std::vector<Batch> closed_batches;  // they precede batch_headers
    uint32_t queued_cost = 0;           // of all batches
    std::vector<NodeIndex> scheduled_destinations;
    bool needs_flush = false;
    bool is_held = false;

    void close_batch();
    // Whether waiting would stall a window or save nothing.
    bool is_urgent() const;
  };

  const Routes& get_routes(Lane lane) const {
    return lane == Lane::Bulk ? bulk_routes_ : express_routes_;
  }
  LanePacer& get_pacer(const Link& link) { return pacers_[static_cast<size_t>(link.lane)]; }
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
  void hold_link(Link& link, TimePoint now, Duration wait_time);
  void release_held_links();
  void send_batches(Link& link, TimePoint now);

  Mesh& mesh_;
  PacketHandler handler_;
  PacketSource source_;
  Routes express_routes_;
  Routes bulk_routes_;
  std::map<std::pair<NodeIndex, Lane>, Link> links_;
  std::unordered_map<NodeIndex, std::array<Link*, 2>> links_by_destination_;  // and lane
  std::vector<Link*> links_to_flush_;
  std::vector<Link*> held_links_;
  std::array<LanePacer, 2> pacers_;  // by lane
  Timer release_timer_{mesh_.get_scheduler()};
  TimePoint release_time_;
  flatbuffers::FlatBufferBuilder builder_;
};

}  // namespace banyan::messaging

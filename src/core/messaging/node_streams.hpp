// A stream of records to every node, this one included: exactly once while both nodes live,
// whichever relays die. A stream's state is created on first use.
//
// A stream has two lanes: bulk for the fragments of large messages, and express for the rest. An
// express record may overtake bulk ones, never the reverse. A record that must stay behind a bulk
// record uses the bulk lane until that one is acknowledged.
//
// The records of one lane form numbered packets, which are kept until a cumulative acknowledgement
// covers them. There is no retransmit timer. When a death changes a stream's route, its
// unacknowledged packets are sent again, and the destination handles each number once, in order.
//
// This lies on top of MeshSession, and neither can replace the other. A session repairs one hop
// after a connection fails, which keeps that link's credit exact and costs the other hops nothing;
// it cannot recover what a dead relay had acknowledged. A stream repairs only that loss.
//
// A relay merges small packets, which is useless if the streams have enough data to fill their own.
// While they do, express packets use the links of the bulk lane, provided that those are direct.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <unordered_map>
#include <vector>

#include "core/messaging/packet_body.hpp"
#include "core/messaging/router.hpp"

namespace banyan::messaging {

class NodeStreams {
 public:
  using RecordHandler = std::function<void(NodeIndex origin, const MessageRecord&, ByteSpan data)>;

  NodeStreams(Mesh& mesh, RecordHandler handler);

  // Never runs the handler inline. Ignores a dead node. The callers' windows bound the queue.
  // With the `buffer` of `data`, a large fragment is not copied.
  void send_record(NodeIndex node, const MessageRecord& record, ByteSpan data = {},
                   const FragmentBuffer& buffer = nullptr);
  // The same, but the record may wait 2 ms to share a packet with a later one.
  void defer_record(NodeIndex node, const MessageRecord& record);
  // Runs by itself after the current event. May run the handler.
  void flush_streams();
  // Call it when the view has new dead nodes.
  void remove_nodes(const IndexSet& dead_nodes);
  bool has_bulk_relays() const { return router_.has_relays(Lane::Bulk); }
  uint64_t get_resent_message_count() const { return resent_message_count_; }

 private:
  struct Packet {
    uint64_t sequence = 0;
    uint64_t preceding_express_sequence = 0;
    Bytes body;
    uint32_t message_count = 0;
  };
  struct LaneState {
    std::vector<NodeIndex> route;
    BodyWriter open_body;
    uint32_t open_message_count = 0;
    uint64_t sent_sequence = 0;
    uint64_t received_sequence = 0;
    std::list<Packet> unacknowledged_packets;
    size_t unacknowledged_bytes = 0;

    void release_packets(uint64_t acknowledged_sequence);
  };
  struct EarlyPacket {
    uint64_t preceding_express_sequence;
    Bytes body;
  };
  struct Stream {
    LaneState express;
    LaneState bulk;
    // By source and destination rank: the last unacknowledged bulk packet with their fragments.
    std::map<std::pair<Rank, Rank>, uint64_t> bulk_sequences;
    // Bulk packets that overtook an express one. The credit of their fragments bounds them.
    std::list<EarlyPacket> early_packets;
    // By sequence: express packets that overtook one on another route. Likewise bounded.
    std::map<uint64_t, Bytes> reordered_bodies;
    bool is_packet_scheduled = false;  // with the router
    bool is_flush_scheduled = false;
    bool is_deferred_flush_scheduled = false;
    bool needs_acknowledgement = false;
    bool is_acknowledgement_scheduled = false;

    LaneState& get_lane(Lane lane) { return lane == Lane::Bulk ? bulk : express; }
    Lane assign_lane(const MessageRecord& record);
  };

  Stream& get_stream(NodeIndex node);
  // Returns whether the route of either lane has changed.
  bool update_routes(NodeIndex node, Stream& stream) const;
  void append_record(NodeIndex node, Stream& stream, const MessageRecord& record, ByteSpan data,
                     const FragmentBuffer& buffer = nullptr);
  void close_packet(NodeIndex node, Stream& stream, Lane lane);
  void close_packets(NodeIndex node, Stream& stream);
  void transmit_packet(NodeIndex node, Stream& stream, Lane lane, const Packet& packet);
  void schedule_express_packet(NodeIndex node, Stream& stream);
  void send_express_packet(NodeIndex node);
  void choose_express_links();
  void schedule_flush(NodeIndex node, Stream& stream);
  void flush_deferred_streams();
  void schedule_acknowledgement(NodeIndex node, Stream& stream);
  void send_acknowledgements();
  void handle_packet(const wire::PacketHeader& header, ByteSpan body);
  void dispatch_waiting_packets(NodeIndex origin, Stream& stream);
  void dispatch_records(NodeIndex origin, ByteSpan body);

  Mesh& mesh_;
  RecordHandler handler_;
  Router router_;
  std::unordered_map<NodeIndex, Stream> streams_;
  std::vector<NodeIndex> nodes_to_flush_;
  std::vector<NodeIndex> deferred_nodes_;
  std::vector<NodeIndex> nodes_to_acknowledge_;
  std::vector<Bytes> loopback_bodies_;
  Lane express_link_lane_ = Lane::Express;  // the lane whose links carry express packets
  TimePoint link_choice_time_;
  uint64_t resent_message_count_ = 0;
  Timer flush_timer_;
  Timer deferred_flush_timer_;
  Timer acknowledgement_timer_;
};

}  // namespace banyan::messaging

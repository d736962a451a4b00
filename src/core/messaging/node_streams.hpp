// A stream of records to every node, this one included: exactly once and in order while both nodes
// live, whichever relays die. A stream's state is created on first use.
//
// The records of one event form a numbered packet, which is kept until a cumulative acknowledgement
// covers it. There is no retransmit timer. When a death changes a stream's route, its
// unacknowledged packets are sent again, and the destination accepts only the next sequence number.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <vector>

#include "core/messaging/record.hpp"
#include "core/messaging/router.hpp"

namespace banyan::messaging {

class NodeStreams {
 public:
  using RecordHandler = std::function<void(NodeIndex origin, const Record&, ByteSpan data)>;

  NodeStreams(Mesh& mesh, RecordHandler handler);

  // Never runs the handler inline. Ignores a dead node. The callers' windows bound the queue.
  void send_record(NodeIndex node, const Record& record, ByteSpan data = {});
  // Call it when the view has new dead nodes.
  void remove_nodes(const IndexSet& dead_nodes);
  uint64_t get_resent_message_count() const { return resent_message_count_; }

 private:
  struct Packet {
    uint64_t sequence;
    Bytes body;
    uint32_t message_count;
  };
  struct Stream {
    std::vector<NodeIndex> route;
    std::vector<uint8_t> open_body;
    size_t last_record_offset = 0;
    uint32_t open_message_count = 0;
    uint64_t sent_sequence = 0;
    uint64_t received_sequence = 0;
    std::list<Packet> unacknowledged_packets;
    bool needs_acknowledgement = false;
    bool is_acknowledgement_scheduled = false;
  };

  Stream& get_stream(NodeIndex node);
  void close_packet(NodeIndex node, Stream& stream);
  void transmit_packet(NodeIndex node, Stream& stream, uint64_t sequence, const Bytes& body);
  void flush_streams();
  void send_acknowledgements();
  void handle_packet(const wire::PacketHeader& header, ByteSpan body);
  void dispatch_records(NodeIndex origin, ByteSpan body);

  Mesh& mesh_;
  RecordHandler handler_;
  Router router_;
  std::map<NodeIndex, Stream> streams_;
  std::vector<NodeIndex> nodes_to_flush_;
  std::vector<NodeIndex> nodes_to_acknowledge_;
  std::vector<Bytes> loopback_bodies_;
  uint64_t resent_message_count_ = 0;
  Timer flush_timer_;
  Timer acknowledgement_timer_;
};

}  // namespace banyan::messaging

// The patterns over plain, blocking TCP sockets between ranks, with no TLS and no daemon.
#pragma once

#include "measurement.hpp"
#include "os/io/file_descriptor.hpp"
#include "random.hpp"

namespace banyan::bench {

class TcpReference {
 public:
  // Only this many ranks of each node listen, and may have a role.
  static constexpr uint32_t kLocalRankCount = 3;

  // Collective. Listens on the first free port from first_port, or on any port if that is 0.
  TcpReference(Job& job, const std::string& interface, uint16_t first_port);

  // The ranks between the two ends of `chain` relay.
  Measurement run_ping_pong(const std::vector<Rank>& chain, uint64_t duration_ns);
  Measurement run_bulk_stream(const std::vector<Rank>& chain, uint64_t duration_ns);
  // Latency is four traversals (up, down, up, down) of a tree of one rank per node. With
  // has_local_hops the other ranks of a node begin the first traversal and end the last.
  Measurement run_tree_traversals(uint32_t radix, bool has_local_hops, uint64_t duration_ns);
  // One rank of each node sends to random other nodes over direct connections. Latency is the time
  // of one send.
  Measurement run_random_flood(Random& random, size_t message_size, uint64_t duration_ns);

 private:
  struct ChainSockets {
    os::FileDescriptor previous;
    os::FileDescriptor next;
  };

  os::FileDescriptor accept_connection() const;
  IndexSet get_first_local_ranks() const;
  ChainSockets connect_chain(const std::vector<Rank>& chain) const;

  Job& job_;
  os::FileDescriptor listener_;
};

}  // namespace banyan::bench

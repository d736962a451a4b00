#include "tcp_reference.hpp"

#include <netinet/tcp.h>

#include <asio/ip/tcp.hpp>
#include <cstring>
#include <future>

#include "floor/posix.hpp"
#include "net/address.hpp"
#include "value_generator.hpp"

namespace banyan::bench {
namespace {

using floor_probe::check_call;
using floor_probe::read_exactly;
using floor_probe::write_exactly;
using os::FileDescriptor;

constexpr const char* kAddressKey = "tcp_address";

FileDescriptor create_socket(int family) {
  FileDescriptor descriptor(check_call(socket(family, SOCK_STREAM, 0), "socket"));
  const int is_enabled = 1;  // accepted sockets inherit it
  setsockopt(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  return descriptor;
}

FileDescriptor connect_to_rank(Rank rank) {
  const void* value = nullptr;
  size_t size = 0;
  check_status(banyan_get(rank, kAddressKey, &value, &size), "banyan_get");
  const auto* address = static_cast<const sockaddr*>(value);
  FileDescriptor socket = create_socket(address->sa_family);
  check_call(connect(socket.get(), address, size), "connect");
  return socket;
}

// Verified messages of one size.
class MessageSocket {
 public:
  MessageSocket(const FileDescriptor& socket, size_t size) : socket_(socket.get()), buffer_(size) {}

  void send_message() {
    generate_value(0, sent_count_++, buffer_);
    write_exactly(socket_, buffer_.data(), buffer_.size());
  }

  // Returns false at the end of the stream.
  bool receive_message() {
    const size_t size = check_call(read(socket_, buffer_.data(), buffer_.size()), "read");
    if (size == 0) return false;
    read_exactly(socket_, buffer_.data() + size, buffer_.size() - size);
    if (verify_value(0, received_count_++, buffer_)) return true;
    throw std::runtime_error("a TCP message has unexpected bytes");
  }

 private:
  int socket_;
  std::vector<uint8_t> buffer_;
  uint32_t sent_count_ = 0;
  uint32_t received_count_ = 0;
};

void read_tokens(std::span<const FileDescriptor> sockets) {
  uint8_t token = 0;
  for (const FileDescriptor& socket : sockets) read_exactly(socket.get(), &token, 1);
}

void write_tokens(std::span<const FileDescriptor> sockets) {
  const uint8_t token = 0;
  for (const FileDescriptor& socket : sockets) write_exactly(socket.get(), &token, 1);
}

// Returns false at the end of `input`.
bool forward_bytes(const FileDescriptor& input, const FileDescriptor& output,
                   std::span<uint8_t> buffer) {
  const size_t size = check_call(read(input.get(), buffer.data(), buffer.size()), "read");
  write_exactly(output.get(), buffer.data(), size);
  return size > 0;
}

}  // namespace

TcpReference::TcpReference(Job& job, const std::string& interface, uint16_t first_port)
    : job_(job) {
  if (job.get_info().local_rank < kLocalRankCount) {
    asio::ip::tcp::endpoint endpoint(
        net::select_addresses(net::list_interface_addresses(), interface).front(), first_port);
    listener_ = create_socket(endpoint.protocol().family());
    while (bind(listener_.get(), endpoint.data(), endpoint.size()) != 0) {
      if (errno != EADDRINUSE || endpoint.port() == UINT16_MAX) err(EXIT_FAILURE, "bind");
      endpoint.port(endpoint.port() + 1);
    }
    check_call(listen(listener_.get(), SOMAXCONN), "listen");
    socklen_t size = endpoint.size();
    check_call(getsockname(listener_.get(), endpoint.data(), &size), "getsockname");
    check_status(banyan_put(kAddressKey, endpoint.data(), size), "banyan_put");
  }
  Group(job.get_all_ranks()).run_barrier();
}

FileDescriptor TcpReference::accept_connection() const {
  return FileDescriptor(check_call(accept(listener_.get(), nullptr, nullptr), "accept"));
}

IndexSet TcpReference::get_first_local_ranks() const {
  IndexSet ranks;
  for (NodeIndex node = 0; node < job_.get_info().node_count; ++node) {
    ranks.insert(job_.get_rank(node, 0));
  }
  return ranks;
}

TcpReference::ChainSockets TcpReference::connect_chain(const std::vector<Rank>& chain) const {
  ChainSockets sockets;
  const auto position = std::ranges::find(chain, job_.get_info().rank);
  if (position == chain.end()) return sockets;
  if (position + 1 != chain.end()) sockets.next = connect_to_rank(position[1]);
  if (position != chain.begin()) sockets.previous = accept_connection();
  return sockets;
}

Measurement TcpReference::run_ping_pong(const std::vector<Rank>& chain, uint64_t duration_ns) {
  const auto [previous, next] = connect_chain(chain);
  if (previous && next) {
    std::array<uint8_t, kSmallMessageSize> buffer{};
    while (forward_bytes(previous, next, buffer)) forward_bytes(next, previous, buffer);
  } else if (previous) {
    MessageSocket socket(previous, kSmallMessageSize);
    while (socket.receive_message()) socket.send_message();
  } else if (next) {
    MessageSocket socket(next, kSmallMessageSize);
    return measure_alone(duration_ns, [&] {
      socket.send_message();
      socket.receive_message();
    });
  }
  return {};
}

Measurement TcpReference::run_bulk_stream(const std::vector<Rank>& chain, uint64_t duration_ns) {
  const ChainSockets sockets = connect_chain(chain);
  if (sockets.previous && sockets.next) {
    std::vector<uint8_t> buffer(kBulkMessageSize / 4);
    while (forward_bytes(sockets.previous, sockets.next, buffer)) {
    }
    shutdown(sockets.next.get(), SHUT_WR);
    forward_bytes(sockets.next, sockets.previous, buffer);
  } else if (sockets.previous) {
    MessageSocket socket(sockets.previous, kBulkMessageSize);
    while (socket.receive_message()) {
    }
  } else if (sockets.next) {
    MessageSocket socket(sockets.next, kBulkMessageSize);
    return measure_stream(
        duration_ns, kBulkMessageSize, [&] { socket.send_message(); },
        [&] {
          shutdown(sockets.next.get(), SHUT_WR);
          socket.receive_message();
        });
  }
  return {};
}

Measurement TcpReference::run_tree_traversals(uint32_t radix, bool has_local_hops,
                                              uint64_t duration_ns) {
  const banyan_job_info_t& info = job_.get_info();
  const bool is_in_tree = info.local_rank == 0;
  if (!is_in_tree && !has_local_hops) return {};
  FileDescriptor parent;
  if (is_in_tree && info.node_index > 0) {
    parent = connect_to_rank(job_.get_rank((info.node_index - 1) / radix, 0));
  }
  std::vector<FileDescriptor> children;
  for (NodeIndex node = 1; is_in_tree && node < info.node_count; ++node) {
    if ((node - 1) / radix == info.node_index) children.push_back(accept_connection());
  }
  Group group(has_local_hops ? job_.get_all_ranks() : get_first_local_ranks());
  group.run_barrier();  // separates the two kinds of connection
  if (!is_in_tree) parent = connect_to_rank(job_.get_rank(info.node_index, 0));
  std::vector<FileDescriptor> local_ranks(is_in_tree && has_local_hops ? info.local_rank_count - 1
                                                                       : 0);
  for (FileDescriptor& socket : local_ranks) socket = accept_connection();
  return measure_together(group, duration_ns, [&] {
    read_tokens(local_ranks);
    for (int round = 0; round < (is_in_tree ? 2 : 1); ++round) {
      read_tokens(children);
      if (parent) {
        write_tokens({&parent, 1});
        read_tokens({&parent, 1});
      }
      write_tokens(children);
    }
    write_tokens(local_ranks);
  });
}

Measurement TcpReference::run_random_flood(Random& random, size_t message_size,
                                           uint64_t duration_ns) {
  const banyan_job_info_t& info = job_.get_info();
  if (info.local_rank != 0) return {};
  std::vector<FileDescriptor> sockets;
  for (NodeIndex node = 0; node < info.node_count; ++node) {
    if (node < info.node_index) sockets.push_back(connect_to_rank(job_.get_rank(node, 0)));
    if (node > info.node_index) sockets.push_back(accept_connection());
  }
  std::vector<MessageSocket> senders;
  std::vector<std::future<void>> receivers;
  for (const FileDescriptor& socket : sockets) {
    senders.emplace_back(socket, message_size);
    receivers.push_back(std::async(std::launch::async, [receiver = senders.back()]() mutable {
      while (receiver.receive_message()) {
      }
    }));
  }
  Group(get_first_local_ranks()).run_barrier();
  return measure_stream(
      duration_ns, message_size,
      [&] { senders[random.draw_uniform(senders.size())].send_message(); },
      [&] {
        for (const FileDescriptor& socket : sockets) shutdown(socket.get(), SHUT_WR);
        for (auto& receiver : receivers) receiver.get();
      });
}

}  // namespace banyan::bench

#include "connections.hpp"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>
#include <array>
#include <map>
#include <thread>

#include "posix.hpp"

namespace floor_probe {
namespace {

constexpr size_t kControlFanOut = 16;
// Several streams to different machines, so that no single path or TCP window limits a machine.
constexpr size_t kMinStreamsPerHost = 4;
constexpr uint64_t kMagic = 0x31'72'6f'6f'6c'66;

using Parameters = std::array<uint64_t, 8>;

// The first bytes on a connection. Slots number the acceptor's streams and then its children.
struct Hello {
  uint64_t magic = 0;
  Parameters parameters{};
  uint64_t slot = 0;
};

struct Destination {
  sockaddr_in address{};
  std::map<size_t, int*> fd_by_slot;
};

Parameters get_parameters(const Options& options) {
  std::string patterns;
  for (const std::string& pattern : options.patterns) patterns += pattern + ',';
  return {options.hosts.size(),    options.nodes_per_host,
          options.ranks_per_node,  options.value_size,
          options.repeat_count,    options.read_count,
          options.reader_interval, std::hash<std::string>()(patterns)};
}

std::vector<StreamPair> plan_streams(const Options& options) {
  const size_t other_host_count = options.hosts.size() - 1;
  const size_t remote_stream_count =
      other_host_count == 0 ? 0 : (kMinStreamsPerHost - 1) / options.nodes_per_host + 1;
  std::vector<StreamPair> streams;
  for (size_t node_index = 0; node_index < options.nodes_per_host; ++node_index) {
    for (size_t index = 0; index < remote_stream_count; ++index) {
      const size_t distance = 1 + (node_index * remote_stream_count + index) % other_host_count;
      streams.push_back({node_index, (options.index + distance) % options.hosts.size(), index,
                         remote_stream_count});
    }
    if (options.nodes_per_host > 1) streams.push_back({node_index, options.index});
  }
  return streams;
}

sockaddr_in resolve_host(const std::string& host, uint16_t port) {
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  if (const int error = getaddrinfo(host.c_str(), nullptr, &hints, &results); error != 0) {
    errx(EXIT_FAILURE, "cannot resolve host '%s': %s", host.c_str(), gai_strerror(error));
  }
  sockaddr_in address = *reinterpret_cast<const sockaddr_in*>(results->ai_addr);
  freeaddrinfo(results);
  address.sin_port = htons(port);
  return address;
}

template <typename Value>
void set_socket_option(int fd, int level, int name, Value value) {
  check_call(setsockopt(fd, level, name, &value, sizeof value), "setsockopt");
}

int create_socket() {
  const int fd = check_call(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "socket");
  set_socket_option(fd, IPPROTO_TCP, TCP_NODELAY, 1);
  return fd;
}

int create_listener(const sockaddr_in& address) {
  const int fd = create_socket();
  set_socket_option(fd, SOL_SOCKET, SO_REUSEADDR, 1);
  check_call(bind(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address), "bind --port");
  check_call(listen(fd, SOMAXCONN), "listen");
  return fd;
}

// Retries until --timeout ends the process, because instances start in any order.
int connect_with_retry(const sockaddr_in& address) {
  while (true) {
    const int fd = create_socket();
    if (connect(fd, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0) return fd;
    close(fd);
    std::this_thread::sleep_for(std::chrono::milliseconds(100));
  }
}

void connect_slots(const Destination& destination, const Parameters& parameters) {
  for (const auto& [slot, fd] : destination.fd_by_slot) {
    *fd = connect_with_retry(destination.address);
    const Hello hello{kMagic, parameters, slot};
    write_exactly(*fd, &hello, sizeof hello);
  }
}

void accept_slots(int listener_fd, std::map<size_t, int*> fd_by_slot,
                  const Parameters& parameters) {
  while (!fd_by_slot.empty()) {
    const int fd = check_call(accept4(listener_fd, nullptr, nullptr, SOCK_CLOEXEC), "accept");
    Hello hello;
    set_socket_option(fd, SOL_SOCKET, SO_RCVTIMEO, timeval{.tv_sec = 30});
    if (recv(fd, &hello, sizeof hello, MSG_WAITALL) != sizeof hello || hello.magic != kMagic) {
      close(fd);
      continue;
    }
    set_socket_option(fd, SOL_SOCKET, SO_RCVTIMEO, timeval{});
    if (hello.parameters != parameters) errx(EXIT_FAILURE, "instances have different options");
    const auto entry = fd_by_slot.extract(hello.slot);
    if (entry.empty()) errx(EXIT_FAILURE, "two instances have the same --index");
    *entry.mapped() = fd;
  }
}

}  // namespace

Connections open_connections(const Options& options) {
  Connections connections{.streams = plan_streams(options)};
  const size_t stream_count = connections.streams.size();
  const size_t first_child = std::min(options.index * kControlFanOut + 1, options.hosts.size());
  connections.child_fds.resize(std::min(kControlFanOut, options.hosts.size() - first_child));

  std::map<size_t, Destination> destinations{{options.index, {}}};
  std::map<size_t, int*> accepted_fds;
  for (size_t slot = 0; slot < stream_count; ++slot) {
    StreamPair& stream = connections.streams[slot];
    destinations[stream.destination_host_index].fd_by_slot[slot] = &stream.send_fd;
    accepted_fds[slot] = &stream.receive_fd;
  }
  for (int& fd : connections.child_fds) accepted_fds.emplace(accepted_fds.size(), &fd);
  if (options.index > 0) {
    const size_t slot = stream_count + (options.index - 1) % kControlFanOut;
    destinations[(options.index - 1) / kControlFanOut].fd_by_slot[slot] = &connections.parent_fd;
  }

  bool is_loopback_only = true;
  for (auto& [host_index, destination] : destinations) {
    destination.address = resolve_host(options.hosts[host_index], options.port);
    is_loopback_only &= ntohl(destination.address.sin_addr.s_addr) >> 24 == IN_LOOPBACKNET;
  }
  // A machine's own name often resolves to an address that its peers cannot reach.
  sockaddr_in listen_address = destinations[options.index].address;
  if (!is_loopback_only) listen_address.sin_addr.s_addr = htonl(INADDR_ANY);
  const int listener_fd = create_listener(listen_address);

  std::vector<std::jthread> connectors;
  connectors.reserve(destinations.size());
  for (const auto& [host_index, destination] : destinations) {
    connectors.emplace_back(connect_slots, destination, get_parameters(options));
  }
  accept_slots(listener_fd, accepted_fds, get_parameters(options));
  connectors.clear();
  close(listener_fd);
  return connections;
}

}  // namespace floor_probe

#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>

#include "net/address.hpp"
#include "net/asio_scheduler.hpp"
#include "net/tcp/preamble.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::net {

// How many unauthenticated connections each stage of acceptance holds. A further one replaces the
// oldest, so that idle strangers cannot lock a peer out.
size_t get_unauthenticated_limit();

// How long each stage waits for an unauthenticated connection.
inline constexpr Duration kAuthenticationTimeout = std::chrono::seconds(20);

// Accepts connections and passes on those whose preamble names this process. Needs a shared_ptr.
class Listener : public std::enable_shared_from_this<Listener> {
 public:
  using SocketHandler = std::function<void(uint8_t service, os::FileDescriptor socket)>;

  Listener(asio::io_context& context, uint64_t incarnation, SocketHandler handler);

  // Listens on one port of the inclusive range, on all of `addresses`, and returns that port.
  // Throws std::runtime_error if none becomes free within `timeout`.
  uint16_t bind_port(const std::vector<Address>& addresses, uint16_t first_port, uint16_t last_port,
                     Duration timeout);
  // After bind_port. Applies to the connections that arrive from now on.
  void set_receive_buffer(int size_bytes);
  void start_accepting();

 private:
  struct PendingSocket {
    asio::ip::tcp::socket socket;
    TimePoint deadline;
    Preamble preamble;
    size_t received_bytes = 0;
  };

  asio::error_code open_acceptors(const std::vector<Address>& addresses, uint16_t port);
  void wait_for_connections(size_t acceptor_index);
  void accept_connections(size_t acceptor_index);
  void add_socket(os::FileDescriptor socket);
  void wait_for_preamble(uint64_t socket_id);
  void read_preamble(uint64_t socket_id);
  void route_socket(os::FileDescriptor socket, const Preamble& preamble) const;
  void expire_sockets();

  asio::io_context& context_;
  uint64_t incarnation_;
  SocketHandler handler_;
  AsioScheduler scheduler_;
  Timer expiry_timer_{scheduler_};
  std::vector<asio::ip::tcp::acceptor> acceptors_;
  std::map<uint64_t, PendingSocket> pending_sockets_;  // oldest first
  uint64_t last_socket_id_ = 0;
};

}  // namespace banyan::net

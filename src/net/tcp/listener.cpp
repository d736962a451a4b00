#include "net/tcp/listener.hpp"

#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/resource.h>

#include <asio/ip/v6_only.hpp>
#include <thread>

namespace banyan::net {
namespace {

using asio::ip::tcp;

// Accepted per event, so that a flood does not delay heartbeats.
constexpr int kAcceptBatchSize = 16;
constexpr Duration kAcceptRetryDelay = std::chrono::milliseconds(20);
constexpr Duration kBindRetryDelay = std::chrono::milliseconds(50);
// The kernel holds a connection this long, or until its first bytes arrive.
constexpr int kDeferAcceptSeconds = 5;

}  // namespace

size_t get_unauthenticated_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  // There are seven stages, which together may hold less than half of the descriptors.
  return std::clamp<size_t>(limit.rlim_cur / 16, 4, 256);
}

Listener::Listener(asio::io_context& context, uint64_t incarnation, SocketHandler handler)
    : context_(context),
      incarnation_(incarnation),
      handler_(std::move(handler)),
      scheduler_(context) {}

uint16_t Listener::bind_port(const std::vector<Address>& addresses, uint16_t first_port,
                             uint16_t last_port, Duration timeout) {
  last_port = std::max(first_port, last_port);
  const uint32_t port_count = last_port - first_port + 1;
  asio::error_code error;
  const TimePoint deadline = scheduler_.get_time() + timeout;
  while (true) {
    for (uint32_t index = 0; index < port_count; ++index) {
      // Incarnations are random, so processes that share a range start at different ports.
      const uint64_t port = first_port + (incarnation_ % port_count + index) % port_count;
      error = open_acceptors(addresses, static_cast<uint16_t>(port));
      if (!error) return acceptors_.front().local_endpoint().port();
      if (error != asio::error::address_in_use && error != asio::error::access_denied) break;
    }
    if (error != asio::error::address_in_use || scheduler_.get_time() >= deadline) break;
    acceptors_.clear();
    std::this_thread::sleep_for(kBindRetryDelay);
  }
  throw std::runtime_error(
      port_count == 1 ? fmt::format("cannot listen on port {}: {}", first_port, error.message())
                      : fmt::format("no free port in the port range {}-{}: {}", first_port,
                                    last_port, error.message()));
}

asio::error_code Listener::open_acceptors(const std::vector<Address>& addresses, uint16_t port) {
  acceptors_.clear();
  for (const Address& address : addresses) {
    const tcp::endpoint endpoint(address, port);
    const int descriptor =
        ::socket(endpoint.protocol().family(), SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
    if (descriptor < 0) return {errno, asio::system_category()};
    tcp::acceptor& acceptor = acceptors_.emplace_back(context_, endpoint.protocol(), descriptor);
    acceptor.set_option(tcp::acceptor::reuse_address(true));
    acceptor.set_option(tcp::no_delay(true));  // accepted sockets inherit it
    if (address.is_v6()) acceptor.set_option(asio::ip::v6_only(false));
    setsockopt(descriptor, IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferAcceptSeconds, sizeof(int));
    asio::error_code error;
    acceptor.bind(endpoint, error);
    if (!error) acceptor.listen(tcp::acceptor::max_listen_connections, error);
    if (error) return error;
    // As in Connection::start_client. listen resets the option, and accepted sockets inherit it.
    constexpr int kDisabled = 0;
    setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &kDisabled, sizeof kDisabled);
    port = acceptor.local_endpoint().port();
  }
  return {};
}

void Listener::set_receive_buffer(int size_bytes) {
  for (tcp::acceptor& acceptor : acceptors_) {
    setsockopt(acceptor.native_handle(), SOL_SOCKET, SO_RCVBUF, &size_bytes, sizeof size_bytes);
  }
}

void Listener::start_accepting() {
  for (size_t index = 0; index < acceptors_.size(); ++index) wait_for_connections(index);
}

void Listener::wait_for_connections(size_t acceptor_index) {
  acceptors_[acceptor_index].async_wait(
      tcp::acceptor::wait_read, [weak_self = weak_from_this(), acceptor_index](asio::error_code) {
        if (const auto self = weak_self.lock()) self->accept_connections(acceptor_index);
      });
}

void Listener::accept_connections(size_t acceptor_index) {
  for (int count = 0; count < kAcceptBatchSize; ++count) {
    os::FileDescriptor socket(accept4(acceptors_[acceptor_index].native_handle(), nullptr, nullptr,
                                      SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (socket) {
      add_socket(std::move(socket));
    } else if (errno == EAGAIN) {
      break;
    } else if ((errno == EMFILE || errno == ENFILE) && !pending_sockets_.empty()) {
      pending_sockets_.erase(pending_sockets_.begin());
    } else if (errno != ECONNABORTED) {
      scheduler_.schedule_task(kAcceptRetryDelay,
                               [this, acceptor_index] { wait_for_connections(acceptor_index); });
      return;
    }
  }
  wait_for_connections(acceptor_index);
}

void Listener::add_socket(os::FileDescriptor socket) {
  Preamble preamble;
  const ssize_t size = recv(socket.get(), &preamble, sizeof preamble, 0);
  if (size == sizeof preamble) {
    route_socket(std::move(socket), preamble);
    return;
  }
  if (size == 0 || (size < 0 && errno != EAGAIN)) return;

  if (pending_sockets_.size() >= get_unauthenticated_limit()) {
    pending_sockets_.erase(pending_sockets_.begin());
  }
  PendingSocket pending{tcp::socket(context_), scheduler_.get_time() + kAuthenticationTimeout,
                        preamble, static_cast<size_t>(std::max<ssize_t>(size, 0))};
  asio::error_code error;
  pending.socket.assign(tcp::v4(), socket.get(), error);
  if (error) return;
  socket.release();
  pending_sockets_.emplace(++last_socket_id_, std::move(pending));
  wait_for_preamble(last_socket_id_);
  expiry_timer_.start_unless_pending(kAuthenticationTimeout, [this] { expire_sockets(); });
}

void Listener::wait_for_preamble(uint64_t socket_id) {
  pending_sockets_.at(socket_id).socket.async_wait(
      tcp::socket::wait_read, [weak_self = weak_from_this(), socket_id](asio::error_code) {
        if (const auto self = weak_self.lock()) self->read_preamble(socket_id);
      });
}

void Listener::read_preamble(uint64_t socket_id) {
  const auto entry = pending_sockets_.find(socket_id);
  if (entry == pending_sockets_.end()) return;
  PendingSocket& pending = entry->second;
  const ssize_t size = recv(pending.socket.native_handle(),
                            reinterpret_cast<uint8_t*>(&pending.preamble) + pending.received_bytes,
                            sizeof(Preamble) - pending.received_bytes, 0);
  if (size > 0 || (size < 0 && errno == EAGAIN)) {
    pending.received_bytes += static_cast<size_t>(std::max<ssize_t>(size, 0));
    if (pending.received_bytes < sizeof(Preamble)) {
      wait_for_preamble(socket_id);
      return;
    }
    route_socket(os::FileDescriptor(pending.socket.release()), pending.preamble);
  }
  pending_sockets_.erase(entry);
}

void Listener::route_socket(os::FileDescriptor socket, const Preamble& preamble) const {
  if (preamble.magic != Preamble::kMagic || preamble.service > kExitReportService) return;
  if (preamble.incarnation == incarnation_) {
    handler_(preamble.service, std::move(socket));
    return;
  }
  send(socket.get(), &kOtherIncarnationReply, sizeof kOtherIncarnationReply, MSG_NOSIGNAL);
}

void Listener::expire_sockets() {
  const TimePoint time = scheduler_.get_time();
  std::erase_if(pending_sockets_, [&](const auto& entry) { return entry.second.deadline <= time; });
  if (pending_sockets_.empty()) return;
  expiry_timer_.start(pending_sockets_.begin()->second.deadline - time,
                      [this] { expire_sockets(); });
}

}  // namespace banyan::net

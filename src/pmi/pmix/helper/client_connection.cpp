#include "pmi/pmix/helper/client_connection.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "os/io/system_error.hpp"
#include "os/io/tcp_peer.hpp"
#include "os/process/user_id.hpp"
#include "pmi/pmix/common/release.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "pmi/pmix/helper/server.hpp"

namespace banyan::pmi {
namespace {

// In network byte order.
struct MessageHeader {
  uint32_t peer_index = 0;
  uint32_t tag = 0;
  uint32_t payload_size = 0;
  uint32_t padding = 0;
};

// Limits the bytes that are zeroed for one recv.
constexpr size_t kMaxReceiveSize = size_t{256} << 10;

struct ConnectionTable {
  std::mutex mutex;
  std::map<int, std::shared_ptr<ClientConnection>> connections;    // by descriptor
  std::map<uint32_t, wire::pmi::RankInitializedT> latest_clients;  // by rank
};

// Other libraries may call read before this executable's initializers run.
ConnectionTable& get_table() {
  static ConnectionTable table;
  return table;
}

std::shared_ptr<ClientConnection> find_connection(int descriptor) {
  ConnectionTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  const auto entry = table.connections.find(descriptor);
  return entry == table.connections.end() ? nullptr : entry->second;
}

// The library shuts down a client's socket before it closes the descriptor.
int shut_down_socket(int socket, int direction) {
  ConnectionTable& table = get_table();
  std::unique_lock lock(table.mutex);
  const auto entry = table.connections.extract(socket);
  lock.unlock();
  if (entry) entry.mapped()->handle_shutdown();
  return static_cast<int>(::syscall(SYS_shutdown, socket, direction));
}

bool has_unread_client_data() {
  ConnectionTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  return std::ranges::any_of(table.connections, [](const auto& entry) {
    char byte = 0;
    return ::recv(entry.first, &byte, 1, MSG_PEEK | MSG_DONTWAIT) > 0;
  });
}

template <typename Function>
Function* find_next_definition(const char* name) {
  return reinterpret_cast<Function*>(::dlsym(RTLD_NEXT, name));
}

}  // namespace

ClientConnection::ClientConnection(int socket, ClientHandshake handshake, RequestHandler handler)
    : socket_(socket), handshake_(handshake), handler_(handler) {
  static std::atomic<uint64_t> connection_count = 0;
  program->id = ++connection_count;
  program->rank = handshake_.rank;
}

ssize_t ClientConnection::fill_request(size_t size) {
  while (request_.size() < size) {
    const size_t old_size = request_.size();
    request_.resize(std::min(size, old_size + kMaxReceiveSize));
    const ssize_t result = ::recv(socket_, &request_[old_size], request_.size() - old_size, 0);
    request_.resize(old_size + std::max<ssize_t>(result, 0));
    if (result <= 0) return result;
  }
  return 1;
}

// The payload of a handshake begins with the name of a security module, and the size of a
// credential that has the client's user and group id. The library refuses ids other than the
// server's, but a user namespace or sg changes them, and accept_own_connection has asked the kernel
// for the user. If that answer is ambiguous, the library's check remains.
void ClientConnection::replace_credential(std::span<char> bytes) {
  if (os::has_ambiguous_user_id()) return;
  const std::array<uint32_t, 3> credential{htonl(2 * sizeof(uint32_t)), ::geteuid(), ::getegid()};
  const std::string_view replacement(reinterpret_cast<const char*>(credential.data()),
                                     sizeof(credential));
  const std::string prefix =
      std::string("native") + '\0' + std::string(replacement.substr(0, sizeof(uint32_t)));
  const std::string_view ids = replacement.substr(sizeof(uint32_t));
  const size_t ids_offset = sizeof(MessageHeader) + prefix.size();
  for (char& byte : bytes) {
    const size_t offset = handshake_start_.size();
    if (offset == ids_offset + ids.size()) return;
    handshake_start_ += byte;
    if (offset >= ids_offset &&
        std::string_view(handshake_start_).substr(sizeof(MessageHeader)).starts_with(prefix)) {
      byte = ids[offset - ids_offset];
    }
  }
}

// The library reads a request's header and payload without waiting in between, so no byte stays
// behind in request_.
ssize_t ClientConnection::read_bytes(std::span<char> buffer) {
  if (library_bytes_ == 0) {
    MessageHeader header;
    if (const ssize_t result = fill_request(sizeof(header)); result <= 0) return result;
    std::memcpy(&header, request_.data(), sizeof(header));
    const size_t payload_size = ntohl(header.payload_size);
    if (const ssize_t result = fill_request(sizeof(header) + payload_size); result <= 0) {
      return result;
    }
    if (handler_(*this, ntohl(header.tag), std::string_view(request_).substr(sizeof(header)))) {
      request_.clear();
      errno = EAGAIN;
      return -1;
    }
    library_bytes_ = sizeof(header) + payload_size;
  }
  const size_t size = std::min(buffer.size(), library_bytes_);
  const ssize_t result = request_.empty()
                             ? ::recv(socket_, buffer.data(), size, 0)
                             : static_cast<ssize_t>(request_.copy(buffer.data(), size));
  if (result <= 0) return result;
  request_.erase(0, result);
  library_bytes_ -= result;
  return result;
}

// The library passes the whole rest of one message.
ssize_t ClientConnection::write_bytes(std::span<const iovec> parts) {
  flush_responses();
  if (!is_library_writing_ && !responses_.empty()) {
    errno = EAGAIN;
    return -1;
  }
  const msghdr message{.msg_iov = const_cast<iovec*>(parts.data()), .msg_iovlen = parts.size()};
  const ssize_t result = ::sendmsg(socket_, &message, MSG_NOSIGNAL);
  if (result <= 0) return result;
  size_t size = 0;
  for (const iovec& part : parts) size += part.iov_len;
  if (!std::exchange(is_library_writing_, std::cmp_less(result, size)) &&
      parts.front().iov_len >= sizeof(MessageHeader)) {
    MessageHeader header;
    std::memcpy(&header, parts.front().iov_base, sizeof(header));
    if (const auto task = response_tasks_.extract(ntohl(header.tag))) task.mapped()();
  }
  flush_responses();
  return result;
}

void ClientConnection::handle_shutdown() {
  socket_ = -1;
  get_server().remove_client(*this);
  get_server().channel.send_frame(make_frame(
      wire::pmi::RankDisconnectedT{.rank = handshake_.rank, .socket_inode = client_socket_inode}));
}

void ClientConnection::acknowledge_request() const {
  const int is_enabled = 1;
  ::setsockopt(socket_, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
}

void ClientConnection::send_response(uint32_t tag, std::string_view payload) {
  const MessageHeader header{.tag = htonl(tag), .payload_size = htonl(payload.size())};
  responses_.append(reinterpret_cast<const char*>(&header), sizeof(header)).append(payload);
  flush_responses();
}

// The library notices an error at its next read.
void ClientConnection::flush_responses() {
  if (is_library_writing_) return;
  while (sent_size_ < responses_.size() && socket_ >= 0) {
    const ssize_t result = ::send(socket_, &responses_[sent_size_], responses_.size() - sent_size_,
                                  MSG_NOSIGNAL | MSG_DONTWAIT);
    if (result < 0 && errno == EAGAIN) {
      flush_when_writable();
      return;
    }
    if (result < 0) break;
    sent_size_ += result;
  }
  std::string().swap(responses_);
  sent_size_ = 0;
}

// A stopped client does not read, and must not block the library's thread.
void ClientConnection::flush_when_writable() {
  if (std::exchange(is_waiting_to_write_, true)) return;
  os::FileDescriptor socket(os::check_result(::fcntl(socket_, F_DUPFD_CLOEXEC, 0), "fcntl"));
  std::thread([self = shared_from_this(), socket = std::move(socket)] {
    pollfd descriptor{.fd = socket.get(), .events = POLLOUT};
    ::poll(&descriptor, 1, -1);
    run_after_pending_calls([self] {
      self->is_waiting_to_write_ = false;
      self->flush_responses();
    });
  }).detach();
}

void add_client_connection(int socket, ClientHandshake handshake,
                           ClientConnection::RequestHandler handler) {
  const auto peer = os::find_tcp_peer(socket);
  ConnectionTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  const ino_t socket_inode = peer ? peer->inode_number : 0;
  table.latest_clients[handshake.rank] = {
      .rank = handshake.rank,
      .socket_inode = socket_inode,
      .has_tested_release = is_tested_release(handshake.release)};
  table.connections[socket] = std::make_shared<ClientConnection>(socket, handshake, handler);
  table.connections[socket]->client_socket_inode = socket_inode;
}

wire::pmi::RankInitializedT describe_client(uint32_t rank) {
  ConnectionTable& table = get_table();
  const std::lock_guard lock(table.mutex);
  return table.latest_clients.try_emplace(rank, wire::pmi::RankInitializedT{.rank = rank})
      .first->second;
}

void wait_until_clients_are_read() {
  while (has_unread_client_data()) std::this_thread::sleep_for(std::chrono::milliseconds(1));
}

}  // namespace banyan::pmi

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" ssize_t read(int descriptor, void* buffer, size_t size) {
  static auto* const next_read = banyan::pmi::find_next_definition<decltype(read)>("read");
  const auto connection = banyan::pmi::find_connection(descriptor);
  return connection ? connection->read_bytes({static_cast<char*>(buffer), size})
                    : next_read(descriptor, buffer, size);
}

// Only the library's reads of a handshake have MSG_WAITALL.
extern "C" ssize_t recv(int socket, void* buffer, size_t size, int flags) {
  const ssize_t result = ::recvfrom(socket, buffer, size, flags, nullptr, nullptr);
  if (result <= 0 || flags != MSG_WAITALL) return result;
  if (const auto connection = banyan::pmi::find_connection(socket)) {
    connection->replace_credential({static_cast<char*>(buffer), static_cast<size_t>(result)});
  }
  return result;
}

extern "C" ssize_t writev(int descriptor, const iovec* parts, int part_count) {
  static auto* const next_writev = banyan::pmi::find_next_definition<decltype(writev)>("writev");
  const auto connection = banyan::pmi::find_connection(descriptor);
  return connection ? connection->write_bytes({parts, static_cast<size_t>(part_count)})
                    : next_writev(descriptor, parts, part_count);
}

extern "C" int shutdown(int socket, int direction) noexcept {
  return banyan::pmi::shut_down_socket(socket, direction);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

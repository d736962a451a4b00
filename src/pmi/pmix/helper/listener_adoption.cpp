#include "pmi/pmix/helper/listener_adoption.hpp"

#include <fcntl.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <deque>
#include <thread>

#include "os/io/io.hpp"
#include "os/io/system_error.hpp"
#include "pmi/pmix/helper/request_interception.hpp"
#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {
namespace {

// OpenPMIx 5 accepts on the thread that also registers the job, so accept cannot wait for that.
constexpr std::chrono::microseconds kRegistrationTimeout{200};

std::atomic<int> library_listener = -1;
std::mutex mutex;
std::condition_variable job_registered;
std::string registered_job_name;
std::deque<os::FileDescriptor> accepted_clients;  // that the library has yet to take

int bind_socket(int socket, const sockaddr* address, socklen_t address_size) {
  if (address->sa_family != AF_INET || library_listener >= 0) {
    return ::syscall(SYS_bind, socket, address, address_size);
  }
  library_listener = ::dup3(kHelperListenerDescriptor, socket, O_CLOEXEC);
  return library_listener < 0 ? -1 : 0;
}

// Makes the library call accept for accepted_clients.
void make_listener_readable() {
  sockaddr address{};
  socklen_t address_size = sizeof(address);
  os::check_result(::getsockname(library_listener, &address, &address_size), "getsockname");
  const os::FileDescriptor socket(os::check_result(::socket(AF_INET, SOCK_STREAM, 0), "socket"));
  os::check_result(::connect(socket.get(), &address, address_size), "connect");
  os::check_result(::send(socket.get(), "", 1, MSG_NOSIGNAL), "send");
}

void wait_for_handshake_in_background(os::FileDescriptor socket) {
  std::thread([socket = std::move(socket)]() mutable {
    if (!os::wait_until_readable(socket.get(), kHandshakeTimeout)) return;
    {
      const std::lock_guard lock(mutex);
      if (!has_job_handshake(socket.get(), registered_job_name)) return;
      accepted_clients.push_back(std::move(socket));
    }
    make_listener_readable();
  }).detach();
}

// Returns an empty descriptor if no client can be served now.
os::FileDescriptor accept_client() {
  std::unique_lock lock(mutex);
  const auto is_registered = [] { return !registered_job_name.empty(); };
  if (!job_registered.wait_for(lock, kRegistrationTimeout, is_registered)) return {};
  if (!accepted_clients.empty()) {
    os::FileDescriptor client = std::move(accepted_clients.front());
    accepted_clients.pop_front();
    return client;
  }
  os::FileDescriptor socket = accept_own_connection(library_listener, registered_job_name);
  if (!socket || has_job_handshake(socket.get(), registered_job_name)) return socket;
  wait_for_handshake_in_background(std::move(socket));
  return {};
}

// Every errno makes either OpenPMIx 4 or 5 stop listening, so this never fails. In place of a
// client it returns a closed connection, which both discard.
int accept_connection(int listener, sockaddr* address, socklen_t* address_size) {
  if (listener != library_listener) return ::accept4(listener, address, address_size, 0);
  try {
    os::FileDescriptor client = accept_client();
    if (!client) return os::create_socket_pair().first.release();
    if (address != nullptr) ::getpeername(client.get(), address, address_size);
    add_client_connection(client.get(), peek_client_handshake(client.get(), registered_job_name),
                          &intercept_request);
    return client.release();
  } catch (const std::system_error& error) {
    std::fprintf(stderr, "%s\n", error.what());
    ::_exit(EXIT_FAILURE);
  }
}

}  // namespace

void start_accepting_clients(const std::string& job_name, int pending_connection_count) {
  if (library_listener < 0) throw std::runtime_error("libpmix does not listen on an IPv4 socket");
  if (!os::wait_until_readable(library_listener, {})) make_listener_readable();
  const std::lock_guard lock(mutex);
  registered_job_name = job_name;
  accepted_clients.emplace_back(kHelperFirstClientDescriptor);
  for (int index = 0; index < pending_connection_count; ++index) {
    wait_for_handshake_in_background(os::FileDescriptor(kHelperFirstPendingDescriptor + index));
  }
  job_registered.notify_all();
}

}  // namespace banyan::pmi

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name): libc's names are reserved
extern "C" int bind(int socket, const sockaddr* address, socklen_t address_size) noexcept {
  return banyan::pmi::bind_socket(socket, address, address_size);
}

extern "C" int accept(int listener, sockaddr* address, socklen_t* address_size) {
  return banyan::pmi::accept_connection(listener, address, address_size);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)

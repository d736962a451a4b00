// The loopback port to which a job's PMIx clients connect. Any local user can reach it, and the
// OpenPMIx library trusts the user id that a client states. So a connection is accepted only if the
// kernel attributes it to our user, and its handshake contains the job's name.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

#include "os/io/file_descriptor.hpp"

namespace banyan::pmi {

// The descriptors that banyan-pmix inherits from the daemon.
inline constexpr int kHelperSocketDescriptor = 3;
inline constexpr int kHelperListenerDescriptor = 4;
inline constexpr int kHelperStoreDescriptor = 5;
inline constexpr int kHelperFirstClientDescriptor = 6;
inline constexpr int kHelperFirstPendingDescriptor = 7;  // of StartServer.pending_connection_count

// A client writes its handshake at once.
inline constexpr std::chrono::seconds kHandshakeTimeout{600};

struct PmixListener {
  os::FileDescriptor socket;  // non-blocking
  uint16_t port = 0;
};

// Throws std::system_error.
PmixListener open_pmix_listener();

// Returns an empty descriptor if no connection was pending, or it was not from our user. The kernel
// holds a connection back for up to 1 s until it has sent data, unless the listener's queue is
// full. Throws std::system_error, also if another user's handshake has `job_name`, which only ranks
// know.
os::FileDescriptor accept_own_connection(int listener, std::string_view job_name);

// Whether `socket` has received a handshake that names the job. It stays unread.
bool has_job_handshake(int socket, std::string_view job_name);

struct ClientHandshake {
  uint32_t rank = 0;
  std::array<int, 3> release{};  // of its library
};

// `socket` is an accepted client whose handshake is unread.
ClientHandshake peek_client_handshake(int socket, std::string_view job_name);

}  // namespace banyan::pmi

// The loopback port to which a job's PMIx clients connect. Any local user can reach it, and the
// OpenPMIx library trusts the user id that a client states. So a connection is accepted only if the
// kernel attributes it to our user, and its handshake contains the job's name.
#pragma once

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

inline constexpr const char* kServerNamespace = "banyan-server";

struct PmixListener {
  os::FileDescriptor socket;  // non-blocking; readable once a connection has sent data
  uint16_t port = 0;
};

// Throws std::system_error.
PmixListener open_pmix_listener();

// Accepts one connection and leaves its handshake unread. Returns an empty descriptor if none was
// pending, or it was not from a client of the job. Throws std::system_error.
os::FileDescriptor accept_pmix_client(int listener, std::string_view job_name);

struct ClientHandshake {
  uint32_t rank = 0;
  std::string encoding;  // of its buffers, such as "v3"; empty if the handshake is malformed
};

// `socket` is an accepted client whose handshake is unread.
ClientHandshake peek_client_handshake(int socket, std::string_view job_name);

}  // namespace banyan::pmi

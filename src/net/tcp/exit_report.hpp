// The proof that a node has ended. Its daemon signs it in advance, so that the watchdog needs no
// TLS, and the receiver no handshake. It is not sent before it is true, so a replay is harmless.
#pragma once

#include <optional>

#include "net/address.hpp"
#include "net/tls/tls.hpp"
#include "os/watchdog/exit_message.hpp"

namespace banyan::net {

os::ExitMessage make_exit_report(TlsContext& tls, uint64_t own_incarnation,
                                 const Address& receiver_address, uint16_t receiver_port,
                                 uint64_t receiver_incarnation);

// Reads what follows the preamble, in the same segment. Returns the incarnation that has ended, or
// nullopt if the report is incomplete or its signature is wrong.
std::optional<uint64_t> read_exit_report(TlsContext& tls, int socket);

}  // namespace banyan::net

#include "net/tcp/exit_report.hpp"

#include <openssl/crypto.h>

#include <asio/ip/tcp.hpp>
#include <bit>
#include <cstring>

#include "net/tcp/preamble.hpp"

namespace banyan::net {
namespace {

struct SignedIncarnation {
  uint64_t incarnation = 0;
  std::array<uint8_t, 32> signature{};
};

struct ExitReport {
  Preamble preamble;
  SignedIncarnation body;
};

SignedIncarnation sign_incarnation(TlsContext& tls, uint64_t incarnation) {
  const Preamble message{.service = kExitReportService, .incarnation = incarnation};
  return {incarnation, tls.sign_message(message.get_bytes())};
}

}  // namespace

os::ExitMessage make_exit_report(TlsContext& tls, uint64_t own_incarnation,
                                 const Address& receiver_address, uint16_t receiver_port,
                                 uint64_t receiver_incarnation) {
  const asio::ip::tcp::endpoint endpoint(receiver_address, receiver_port);
  os::ExitMessage message{.address_size = static_cast<socklen_t>(endpoint.size())};
  std::memcpy(&message.address, endpoint.data(), endpoint.size());
  message.bytes = std::bit_cast<decltype(message.bytes)>(
      ExitReport{{.service = kExitReportService, .incarnation = receiver_incarnation},
                 sign_incarnation(tls, own_incarnation)});
  return message;
}

std::optional<uint64_t> read_exit_report(TlsContext& tls, int socket) {
  SignedIncarnation body;
  if (::recv(socket, &body, sizeof body, MSG_DONTWAIT) != sizeof body) return std::nullopt;
  const SignedIncarnation expected = sign_incarnation(tls, body.incarnation);
  if (CRYPTO_memcmp(&body, &expected, sizeof body) != 0) return std::nullopt;
  return body.incarnation;
}

}  // namespace banyan::net

// A process's links to other processes: TCP under TLS 1.3 with a pre-shared key, behind one port.
//
// A connection starts with a plaintext preamble that names the service and the incarnation that it
// is meant for. The acceptor, on the monitor thread, reads the preamble and passes the socket to
// that service's thread. The preamble is also the TLS PSK identity, so the handshake verifies it.
//
// After the commit, a launch link can become a mesh link, which saves a connect and a handshake.
// The parent offers the link and the child hands it over. It closes unless the parent's mesh has
// opened a link to that child in between.
#pragma once

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/address.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "os/io/file_descriptor.hpp"
#include "os/watchdog/exit_message.hpp"

namespace banyan::net {

// kMembership belongs to the monitor thread, the others to the main thread. A kLaunch link keeps
// trying while the peer is silent; the others close with kUnreachable after about 2 s, but a
// kMembership link only until it is established, and an established kClient link after about 8 s.
enum class Service : uint8_t { kLaunch, kMembership, kMesh, kClient };

struct NetworkOptions {
  // Any non-empty length.
  std::vector<uint8_t> key;
  uint64_t incarnation = 0;
  // An interface name or a CIDR block. Empty: every interface.
  std::string interface;
  // Without `interface`, links prefer the network of the first of these names or address literals
  // that resolves to an address of this host.
  std::vector<std::string> own_host_names;
  // Inclusive. 0: a port that the kernel chooses.
  uint16_t first_port = 0;
  uint16_t last_port = 0;
  // The constructor blocks for up to this long while every port of the range is in use.
  Duration port_timeout{};
  // Many kMesh links each deliver a burst of about 1 MiB, on request. They get a receive window of
  // that size from the start, and half of the acknowledgements (journal/fence-backup.md).
  bool receives_bursts = false;
  // False: outgoing links only.
  bool is_listening = true;
  // Adds an X25519 exchange to each handshake, for a long-lived key. Must match the peer's.
  bool has_forward_secrecy = false;
  // For a process that is idle before its first link: see TlsContext::warm_up.
  bool warms_up_tls = false;
};

// One end of a stream socket pair for each of kLaunch, kMembership and kMesh.
using PairSockets = std::array<os::FileDescriptor, 3>;

class Network {
 public:
  // The two contexts may be the same one. Throws std::runtime_error, with a message for the user,
  // if no address matches options.interface or no port is free.
  Network(asio::io_context& main_context, asio::io_context& monitor_context,
          const NetworkOptions& options);
  // Reaches only the process at the other end of `sockets` (pair_transport.hpp). The endpoint is
  // empty, and there is no kClient service.
  Network(asio::io_context& main_context, asio::io_context& monitor_context, PairSockets sockets);
  Network(const Network&) = delete;
  Network& operator=(const Network&) = delete;
  // Closes the port and every link. No other thread may be running either context.
  ~Network();

  const Endpoint& get_endpoint() const;
  // Whether the endpoint is a loopback address or empty, and the machine had no other IPv4 address
  // when the port was opened.
  bool is_loopback_only() const;
  // The address of the host of `endpoint` that a link would try first. Loopback with PairSockets.
  asio::ip::address select_address(const Endpoint& endpoint) const;
  // Makes select_address return an address that leads to the process, if any does within 5 s.
  // on_finished may run inline.
  void verify_address(const Endpoint& endpoint, uint64_t incarnation,
                      std::function<void()> on_finished);
  Transport& get_transport(Service service);
  // Only opens links, which reach the kMesh service of a backup. Returns nullptr with PairSockets.
  Transport* get_backup_transport();
  void offer_launch_link(LinkId link, uint64_t child_incarnation);
  void hand_over_launch_link(LinkId link);
  // The proof of this process's end, for the process `incarnation` at `endpoint`, which must have
  // an address (exit_report.hpp).
  os::ExitMessage make_exit_report(const Endpoint& endpoint, uint64_t incarnation);
  // `handler` runs on the main thread, with the incarnation of each authentic report.
  void set_exit_report_handler(std::function<void(uint64_t incarnation)> handler);
  // bytes_sent, bytes_received and connections_opened. Callable from any thread.
  wire::Statistics get_statistics() const;

 private:
  struct State;

  std::unique_ptr<State> state_;
};

}  // namespace banyan::net

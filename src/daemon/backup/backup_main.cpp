#include <fmt/format.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <asio/ip/tcp.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <csignal>

#include "core/backup/backup_server.hpp"
#include "core/stream/stream_plan.hpp"
#include "daemon/backup/private_segment.hpp"
#include "daemon/entry_points.hpp"
#include "net/asio_scheduler.hpp"
#include "net/tcp/listener.hpp"
#include "net/tcp/network.hpp"
#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/memory/memory_limit.hpp"
#include "os/process/describe_exception.hpp"
#include "os/process/resources.hpp"
#include "os/process/scheduler_signals.hpp"
#include "spawn/daemon_command.hpp"
#include "wire/job_spec_generated.h"

namespace banyan {
namespace {

// Those of the listener and the handshakes, and one more for the process's own descriptors.
constexpr size_t kUnauthenticatedStageCount = 8;

// The stores of nodes on the same machine may take the other two thirds.
size_t get_backup_limit_bytes() { return os::get_memory_limit_bytes() / 3; }

// After a mass failure each node may have a link, which its jobs share.
bool has_descriptors_for_nodes(uint32_t node_count) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur >=
         node_count + kUnauthenticatedStageCount * net::get_unauthenticated_limit();
}

// Any number of launchers may start backups, so each checks this once it listens. A socket that is
// bound with SO_REUSEADDR and does not listen keeps no other process from the port.
bool leaves_spare_ports(asio::io_context& context, const wire::BackupTicketT& ticket) {
  if (ticket.first_port == 0) return true;
  uint32_t free_count = 0;
  for (uint32_t port = ticket.first_port;
       port <= ticket.last_port && free_count < ticket.spare_port_count; ++port) {
    asio::ip::tcp::acceptor acceptor(context, asio::ip::tcp::v4());
    acceptor.set_option(asio::socket_base::reuse_address(true));
    asio::error_code error;
    acceptor.bind({asio::ip::tcp::v4(), static_cast<uint16_t>(port)}, error);
    if (!error) ++free_count;
  }
  return free_count == ticket.spare_port_count;
}

// Shows the launcher that the event loop runs.
void answer_probes(asio::posix::stream_descriptor& socket) {
  socket.async_wait(asio::posix::stream_descriptor::wait_read, [&](const asio::error_code& error) {
    char byte = 0;
    if (error || ::recv(socket.native_handle(), &byte, 1, MSG_DONTWAIT) == 0) return;
    ::send(socket.native_handle(), &byte, 1, MSG_DONTWAIT | MSG_NOSIGNAL);
    answer_probes(socket);
  });
}

void serve_nodes(const wire::BackupTicketT& ticket) {
  asio::io_context context{1};
  asio::posix::stream_descriptor probe_socket(context, spawn::kBackupProbeDescriptor);
  answer_probes(probe_socket);
  net::AsioScheduler scheduler(context);
  const bool is_replacement = ticket.port != 0;
  const uint64_t incarnation = is_replacement ? ticket.incarnation : os::generate_random_id();
  net::Network network(
      context, context,
      net::NetworkOptions{.key = ticket.key,
                          .incarnation = incarnation,
                          .interface = ticket.interface,
                          .first_port = is_replacement ? ticket.port : ticket.first_port,
                          .last_port = is_replacement ? ticket.port : ticket.last_port,
                          .receives_bursts = true});
  if (!leaves_spare_ports(context, ticket)) return;
  BackupServer server(scheduler, network.get_transport(net::Service::kMesh), create_private_segment,
                      get_backup_limit_bytes());
  wire::BackupLocationT location;
  location.endpoint = std::make_unique<Endpoint>(network.get_endpoint());
  location.incarnation = incarnation;
  os::write_fully(STDOUT_FILENO, as_string_view(encode_frame(make_frame(location)).get_span()));
  ::dup2(STDIN_FILENO, STDOUT_FILENO);  // the launcher reads until the end of the pipe
  if (ticket.expected_rank_count > 0) {
    server.preallocate_store(ticket.expected_rank_count,
                             ticket.expected_rank_count * kTypicalRankBytes);
  }
  context.run();
}

}  // namespace

int run_backup() {
  std::signal(SIGPIPE, SIG_IGN);
  os::tolerate_scheduler_signals();
  os::raise_descriptor_limit();
  os::configure_heap();
  // The kernel names the process after /proc/self/exe.
  ::prctl(PR_SET_NAME, "banyan-backup");
  try {
    const auto frame = decode_frame(Bytes::copy_from(as_byte_span(os::read_to_end(STDIN_FILENO))));
    const auto ticket = frame ? unpack_header<wire::BackupTicketT>(*frame) : std::nullopt;
    if (!ticket) {
      throw std::runtime_error("stdin does not hold a ticket; only a launcher starts this command");
    }
    if (has_descriptors_for_nodes(ticket->node_count)) serve_nodes(*ticket);
  } catch (const std::exception& error) {
    fmt::print(stderr, "banyan backup: {}\n", os::describe_exception(error));
  }
  return kLaunchFailureStatus;
}

}  // namespace banyan

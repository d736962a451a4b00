#include "pmi/pmix/helper/server.hpp"

#include <sys/utsname.h>

#include "os/io/system_error.hpp"
#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {
namespace {

// Data passes between the clients of different nodes without conversion, so the library must use
// their encoding, which is older for the PMIx 3.2 in Open MPI 4.1. On a single node it stays open
// to all clients: the newest encoding that the ranks' PMIX_SERVER_URI variables offer is v41.
std::string select_encoding(std::string_view job_name, const JobMap& map) {
  if (map.get_all_nodes().size() == 1) return "v41";
  return peek_client_handshake(kHelperFirstClientDescriptor, job_name).encoding;
}

// An installation may have replaced this executable since the daemon started.
wire::pmi::StartServerT receive_job(DaemonChannel& channel) {
  auto job = unpack_header<wire::pmi::StartServerT>(channel.receive_frame());
  if (!job || job->version != BANYAN_VERSION) {
    throw std::runtime_error("its version is " BANYAN_VERSION
                             ", but the daemon's is another; restart the tree");
  }
  return std::move(*job);
}

std::string read_host_name() {
  utsname system{};
  os::check_result(::uname(&system), "uname");
  return system.nodename;
}

}  // namespace

Server::Server()
    : channel(kHelperSocketDescriptor),
      job(receive_job(channel)),
      map(JobMap::from_blocks(job.map).value()),
      host_name(read_host_name()),
      exchange(channel, kHelperStoreDescriptor, job.job_name, map, job.node),
      encoding(select_encoding(job.job_name, map)),
      local_gets(exchange, job.job_name),
      events(job.job_name) {}

void Server::remove_client(ClientConnection& connection) {
  ownerless_gets.remove_client(connection);
  events.remove_client(connection);
}

Server& get_server() {
  static Server server;
  return server;
}

}  // namespace banyan::pmi

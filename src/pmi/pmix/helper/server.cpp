#include "pmi/pmix/helper/server.hpp"

#include "os/io/io.hpp"
#include "pmi/pmix/pmix_library.hpp"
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

}  // namespace

Server::Server()
    : channel(kHelperSocketDescriptor),
      job(unpack_header<wire::pmi::StartServerT>(channel.receive_frame()).value()),
      map(JobMap::from_blocks(job.map).value()),
      exchange(channel, kHelperStoreDescriptor, job.job_name, map, job.node),
      encoding(select_encoding(job.job_name, map)),
      supports_groups(!job.client_library.empty() &&
                      job.client_library ==
                          find_pmix_library(os::read_proc_file("/proc/self/maps"))),
      local_gets(exchange, job.job_name) {}

Server& get_server() {
  static Server server;
  return server;
}

}  // namespace banyan::pmi

#include "pmi/pmix/helper/server.hpp"

#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {

Server::Server()
    : channel(kHelperSocketDescriptor),
      job(unpack_header<wire::pmi::StartServerT>(channel.receive_frame()).value()),
      map(JobMap::from_blocks(job.map).value()),
      exchange(channel, kHelperStoreDescriptor, job.job_name, map, job.node),
      encoding(peek_client_handshake(kHelperFirstClientDescriptor, job.job_name).encoding) {}

Server& get_server() {
  static Server server;
  return server;
}

}  // namespace banyan::pmi

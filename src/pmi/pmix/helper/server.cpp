#include "pmi/pmix/helper/server.hpp"

#include "pmi/pmix/pmix_listener.hpp"

namespace banyan::pmi {
namespace {

// An installation may have replaced this executable since the daemon started.
wire::pmi::StartServerT receive_job(DaemonChannel& channel) {
  auto start = unpack_header<wire::pmi::StartServerT>(channel.receive_frame());
  if (!start || start->version != BANYAN_VERSION) {
    throw std::runtime_error("its version is " BANYAN_VERSION
                             ", but the daemon's is another; restart the tree");
  }
  return std::move(*start);
}

}  // namespace

Server::Server()
    : channel(kHelperSocketDescriptor),
      start(receive_job(channel)),
      service(*start.job, store, [this](const Frame& frame) { channel.send_frame(frame); }) {
  if (!store.open_file(kHelperStoreDescriptor, kAnyOwner)) {
    throw std::system_error(errno, std::generic_category(), "cannot map the store");
  }
}

void Server::remove_client(ClientConnection& connection) {
  connection.is_active = false;
  const uint64_t id = connection.program->id;
  if (event_receivers.erase(id) != 0) {
    channel.send_frame(make_frame(wire::pmi::RemoveProgramT{.program_id = id}));
  }
}

Server& get_server() {
  static Server server;
  return server;
}

}  // namespace banyan::pmi

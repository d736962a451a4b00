#pragma once

#include "pmi/pmix/common/service_client.hpp"
#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/daemon_channel.hpp"

namespace banyan::pmi {

// The state of banyan-pmix.
struct Server {
  Server();
  // The client has finalized or disconnected, so the library can no longer pack data for it.
  void remove_client(ClientConnection& connection);
  pmix_proc_t make_name(Rank rank) const { return make_process_name(service.get_job_name(), rank); }

  DaemonChannel channel;
  wire::pmi::StartServerT start;
  MappedStore store;
  // These three are used on the library's thread once it accepts clients.
  ServiceClient service;
  std::map<uint64_t, std::shared_ptr<ClientConnection>> event_receivers;  // by program id
  std::map<Rank, ProgramHandle> latest_programs;  // of each rank, the last one with a request
  std::map<Rank, ino_t> finalizing_sockets;  // of each rank, the last client that has finalized
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

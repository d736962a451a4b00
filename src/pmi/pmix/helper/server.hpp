#pragma once

#include "pmi/pmix/helper/data_exchange.hpp"
#include "pmi/pmix/helper/event_delivery.hpp"
#include "pmi/pmix/helper/local_gets.hpp"
#include "pmi/pmix/helper/ownerless_gets.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The state of banyan-pmix.
struct Server {
  Server();
  // The client has finalized or disconnected, so the library can no longer pack data for it.
  void remove_client(ClientConnection& connection);

  DaemonChannel channel;
  wire::pmi::StartServerT job;
  JobMap map;
  std::string host_name;
  DataExchange exchange;
  std::string encoding;  // in which the library packs data
  // On the library's thread.
  LocalGets local_gets;
  OwnerlessGets ownerless_gets;
  EventDelivery events;
  std::map<std::string, IndexSet> invited_groups;                    // members, by group name
  std::map<uint64_t, std::map<Rank, uint64_t>> construction_counts;  // by a hash of the group
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

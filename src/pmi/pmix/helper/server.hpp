#pragma once

#include "pmi/pmix/helper/data_exchange.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// The state of banyan-pmix.
struct Server {
  Server();

  DaemonChannel channel;
  wire::pmi::StartServerT job;
  JobMap map;
  DataExchange exchange;
  std::string encoding;  // in which the library packs data
  // On the library's thread: what each local rank has committed for the others, as a get's
  // response.
  std::map<Rank, std::string> local_entries;
  // On that thread too.
  IndexSet committed_ranks;
  IndexSet dead_ranks;
  std::map<std::string, IndexSet> group_members;  // by group name
  std::map<std::string, IndexSet> group_callers;  // of the operation that the library is collecting
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

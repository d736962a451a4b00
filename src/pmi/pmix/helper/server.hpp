#pragma once

#include "pmi/pmix/helper/data_exchange.hpp"
#include "pmi/pmix/helper/local_gets.hpp"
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
  // On the library's thread.
  LocalGets local_gets;
  std::map<std::string, IndexSet> group_members;  // by group name
  std::map<std::string, IndexSet> group_callers;  // of the operation that the library is collecting
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

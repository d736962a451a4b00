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
  std::string encoding;  // of the first client, and so of the data that this node stores
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

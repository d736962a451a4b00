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
  std::string host_name;
  DataExchange exchange;
  std::string encoding;  // in which the library packs data
  bool supports_groups;  // it is the ranks' own library, whose release is known
  // On the library's thread.
  LocalGets local_gets;
  std::map<std::string, IndexSet> invited_groups;                    // members, by group name
  std::map<uint64_t, std::map<Rank, uint64_t>> construction_counts;  // by a hash of the group
};

// The library's module functions have no context parameter. The first call reads StartServer.
Server& get_server();

}  // namespace banyan::pmi

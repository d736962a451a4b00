// PMIx group operations, with which Open MPI 5 creates a communicator from a session's group.
//
// Each is one fence of the members. Every node contributes the group's name and the library's data
// about its members, and derives the context id from the fence's name.
#pragma once

#include "pmi/pmix/helper/data_exchange.hpp"

namespace banyan::pmi {

struct GroupOperation {
  std::string group_name;
  std::vector<pmix_proc_t> members;
  pmix_info_cbfunc_t callback = nullptr;
  void* argument = nullptr;
};

// `participants` are the members' ranks, and `callers` the local ones that have made the call: the
// library does not wait for a member whose connection has closed. Called on the library's thread.
void start_group_operation(DataExchange& exchange, const IndexSet& callers,
                           const IndexSet& participants, std::span<const pmix_info_t> directives,
                           GroupOperation operation);

}  // namespace banyan::pmi

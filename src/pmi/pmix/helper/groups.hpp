// PMIx group operations, with which Open MPI 5 creates a communicator from a session's group. We
// answer them in place of the library, as fences (fence_requests.hpp) whose tag is the group's
// name.
//
//   construct   24, name, count, processes, count, directives    status, [count, processes,] id
//   destruct    28, name, [count, processes,] count, directives   status
//
// The parts in brackets exist from release 4.2.4 on. Each member derives the context id itself. Its
// PMIX_GROUP_INFO becomes a value in the store, for the gets that have that id as a qualifier.
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// In both, `unpacker` has read the command.
void handle_group_construction(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);
void handle_group_destruction(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);

// PMIx_Group_invite forms a group with an event.
void record_invited_group(pmix_status_t event_code, std::span<const pmix_info_t> info);
// Returns nullopt unless `caller` has constructed the group, or an invitation has formed it.
std::optional<IndexSet> find_group_members(const ClientConnection& caller, const std::string& name);

// The store's key for the entries that a member has contributed to a group.
std::string get_group_data_key(size_t context_id);

}  // namespace banyan::pmi

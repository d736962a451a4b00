// The gets that we answer in place of the library.
//
// A get of another node's rank is answered from the store. The library would keep a copy of every
// value, return that copy after the owner has replaced it, and answer PMIX_IMMEDIATE without asking
// us.
//
// In MPI_Init, each Open MPI rank gets every local rank's data, which would be a quadratic number
// of round trips to one thread. So its first such get is answered with all of it. Other clients get
// only what they ask for: they cache it, and would miss a later replacement.
//
// In Open MPI's asynchronous start-up, no fence precedes those gets. The library would wait only 2
// s for a local rank's commit, so such a get waits in the daemon, like one of another node's rank.
//
//   commit   2, (scope, buffer(entries))...          inspected, and left to the library
//   get      4, namespace, rank, directives, key     status, bytes(process, entries)...
//   refresh  33, namespace, rank                     status, entries
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// In both, `unpacker` has read the command of `request`.
void record_commit(ClientConnection& connection, std::string_view request, Unpacker& unpacker);
// Returns false to leave `request`, which it may have edited, to the library.
bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh,
                   std::span<char> request, Unpacker& unpacker);

}  // namespace banyan::pmi

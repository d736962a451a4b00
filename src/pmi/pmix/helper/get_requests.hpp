// Commits and gets, which we relay in place of the library. It would keep a copy of every value,
// return that copy after the owner has replaced it, and know only its own clients.
//
//   commit   2, (scope, buffer(entries))...          relayed, and also left to the library
//   get      4, namespace, rank, directives, key     status, bytes(process, entries)...
//   refresh  33, namespace, rank                     status, entries
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// In both, `unpacker` has read the command.
void relay_commit(ClientConnection& connection, Unpacker& unpacker);
// Returns false to leave the request to the library.
bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh, Unpacker& unpacker);

}  // namespace banyan::pmi

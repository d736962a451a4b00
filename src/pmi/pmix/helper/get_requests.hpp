// The gets that we answer in place of the library.
//
// A get of another node's rank is answered from the store. The library would keep a copy of every
// value, return that copy after the owner has replaced it, and answer PMIX_IMMEDIATE without asking
// us. LocalGets has those of this node's ranks.
//
//   commit   2, (scope, buffer(entries))...          inspected, and left to the library
//   get      4, namespace, rank, directives, key     status, bytes(process, entries)...
//   refresh  33, namespace, rank                     status, entries
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// `unpacker` has read the command. Returns false to leave the request to the library.
bool intercept_get(ClientConnection& connection, uint32_t tag, bool is_refresh, Unpacker& unpacker);

}  // namespace banyan::pmi

// Answers a client's gets of other nodes' ranks from the store. The library would keep a copy of
// every value, return that copy after the owner has replaced it, and answer PMIX_IMMEDIATE without
// asking us.
//
//   get      command 4, namespace, rank, directives, key   status, bytes(process, entries)
//   refresh  command 33, namespace, rank                   status, entries
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"

namespace banyan::pmi {

// A ClientConnection::RequestHandler.
bool handle_remote_get(ClientConnection& connection, uint32_t tag, std::string_view request);

}  // namespace banyan::pmi

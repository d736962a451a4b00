// Fences and group operations, which we answer in place of the library: each call is one entry of
// its rank in the daemon's fence, and gets that entry's outcome. The library would count calls
// instead of ranks, stop waiting for a rank whose connection closes, and from 4.2.6 on lose an
// error.
//
//   fence, connect, disconnect   command, count, processes, count, directives     status
//   construct   24, name, count, processes, count, directives    status, [count, processes,] id
//   destruct    28, name, [count, processes,] count, directives   status
//
// The parts in brackets exist from release 4.2.4 on.
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// `unpacker` has read the command.
void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker,
                          ServiceClient::Operation operation);

}  // namespace banyan::pmi

// PMIx_Resolve_peers, which OpenPMIx 5.0 asks its server. In a large job the library has no
// description of other nodes, and would report success without any process.
//
//   resolve peers   37, node name, namespace     status, count, processes
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// `unpacker` has read the command. Returns false unless the request names another node of the job.
bool intercept_peer_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);

}  // namespace banyan::pmi

// Makes the OpenPMIx library serve the daemon's listening socket, on which clients already wait.
// The library has no parameter for that, so this executable defines bind and accept, and
// the dynamic loader resolves the library's calls to them.
#pragma once

#include <string>

namespace banyan::pmi {

// Until this call, connections stay in the socket's queue. Throws std::runtime_error if
// PMIx_server_init has not adopted the socket.
void start_accepting_clients(const std::string& job_name, int pending_connection_count);

}  // namespace banyan::pmi

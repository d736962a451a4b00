// Makes the OpenPMIx library serve the daemon's listening socket, on which clients already wait.
// The library has no parameter for that, so this executable defines bind, accept and shutdown, and
// the dynamic loader resolves the library's calls to them.
#pragma once

#include <string>

namespace banyan::pmi {

// Until this call, connections stay in the socket's queue. Throws std::runtime_error if
// PMIx_server_init has not adopted the socket.
void start_accepting_clients(const std::string& job_name);

// Blocks until the library has read what its clients have written so far.
void wait_until_clients_are_read();

}  // namespace banyan::pmi

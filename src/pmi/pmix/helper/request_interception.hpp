// Selects the requests of a client that we answer or inspect before the library.
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"

namespace banyan::pmi {

// A ClientConnection::RequestHandler.
bool intercept_request(ClientConnection& connection, uint32_t tag, std::string_view request);

}  // namespace banyan::pmi

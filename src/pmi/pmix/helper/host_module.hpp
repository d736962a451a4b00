// The functions with which OpenPMIx passes its clients' requests to us. It answers
// PMIX_ERR_NOT_SUPPORTED to most requests that have none, but success to events and log entries.
#pragma once

#include <pmix_server.h>

namespace banyan::pmi {

pmix_server_module_t make_host_module();

}  // namespace banyan::pmi

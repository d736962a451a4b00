// PMIx events and log entries, between the clients and the daemon.
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"
#include "wire/pmi_generated.h"

namespace banyan::pmi {

// Of a client's request, and of the server's message with an event.
inline constexpr uint8_t kNotifyCommand = 12;

// `unpacker` has read the command.
void handle_notify_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);
// Runs on the library's thread. `packed_info` is in the library's encoding.
void deliver_event(const wire::pmi::RankEventT& event, std::string_view packed_info,
                   ClientConnection* sender = nullptr);

// The host module's `log`.
void forward_log(const pmix_proc_t* source, const pmix_info_t* entries, size_t entry_count,
                 const pmix_info_t* directives, size_t directive_count, pmix_op_cbfunc_t callback,
                 void* argument);

}  // namespace banyan::pmi

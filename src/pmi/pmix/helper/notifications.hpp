// PMIx events and log entries, between the clients and the daemon's EventRouter. The library's own
// delivery repeats cached events at each registration, and its cache drops deaths like any other
// event. It still answers registrations, for the alerts of PMIx_Process_monitor.
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// Of a client's request, and of the server's message with an event.
inline constexpr uint8_t kNotifyCommand = 12;

// In these three, `unpacker` has read the command.
void handle_notify_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);
void relay_registration(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);
void relay_deregistration(ClientConnection& connection, Unpacker& unpacker);

// These run on the library's thread.
void deliver_event(const wire::pmi::RankEventT& event, const Bytes& info);
void deliver_deaths(const wire::pmi::RanksLostT& deaths);

// The host module's `log`.
void forward_log(const pmix_proc_t* source, const pmix_info_t* entries, size_t entry_count,
                 const pmix_info_t* directives, size_t directive_count, pmix_op_cbfunc_t callback,
                 void* argument);

}  // namespace banyan::pmi

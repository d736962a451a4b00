// Fences, which we answer in place of the library: each call is one entry of its rank in the
// daemon's fence, and gets that entry's outcome. The library would count calls instead of ranks,
// stop waiting for a rank whose connection closes, and from 4.2.6 on lose an error status.
//
// Within one namespace, PMIx_Connect and PMIx_Disconnect only synchronize their participants.
//
//   fence, connect, disconnect   command, count, processes, count, directives     status
#pragma once

#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/data_exchange.hpp"

namespace banyan::pmi {

// A process is named by the job or by a group of `caller`, if any. Returns nullopt if one is not in
// the job.
std::optional<IndexSet> convert_to_ranks(const ClientConnection* caller,
                                         std::span<const pmix_proc_t> processes);

// Returns nullopt if an argument is, or `participants` lack the caller. The fence matches only
// those with an equal `operation_name`, which is empty for PMIx_Fence.
std::optional<DataExchange::Fence> make_fence(
    const ClientConnection& caller, const std::optional<IndexSet>& participants,
    const std::optional<std::span<const pmix_info_t>>& directives, std::string_view operation_name);

// The response has the status of `fence`, which `result` follows after a success.
void answer_with_fence(ClientConnection& connection, uint32_t tag,
                       std::optional<DataExchange::Fence> fence, std::string_view result = {});

// `unpacker` has read the command.
void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker,
                          std::string_view operation_name);

}  // namespace banyan::pmi

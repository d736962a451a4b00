// Fences, which we answer in place of the library: each call is one entry of its rank in the
// daemon's fence, and gets that entry's outcome. The library would count calls instead of ranks,
// stop waiting for a rank whose connection closes, and from 4.2.6 on lose an error status.
//
// Within one namespace, PMIx_Connect and PMIx_Disconnect only synchronize their participants.
//
//   fence, connect, disconnect   command, count, processes, count, directives     status
#pragma once

#include "core/base/index_set.hpp"
#include "pmi/pmix/helper/client_connection.hpp"
#include "pmi/pmix/helper/library.hpp"

namespace banyan::pmi {

// A process is named by the job or by a group. Returns nullopt if one is not in the job.
std::optional<IndexSet> convert_to_ranks(std::span<const pmix_proc_t> processes);

// `unpacker` has read the command.
void handle_fence_request(ClientConnection& connection, uint32_t tag, Unpacker& unpacker);

}  // namespace banyan::pmi

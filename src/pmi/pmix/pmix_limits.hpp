// Constants that a daemon shares with its PMIx peers.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>

namespace banyan::pmi {

// As many as OpenPMIx keeps for clients that register a handler late. Deaths do not count.
inline constexpr size_t kMaxCachedEventCount = 512;
// How long a get without a timeout waits for a missing key, as in OpenPMIx.
inline constexpr std::chrono::seconds kDefaultKeyTimeout{2};
// Meanwhile the reader's node asks the owner's again at this interval.
inline constexpr std::chrono::milliseconds kGetRetryInterval{50};
// PMIX_RANK_VALID. Among an event's affected ranks it stands for the processes of other jobs.
inline constexpr uint32_t kForeignRank = UINT32_MAX - 50;
// PMIX_ERR_PROC_TERM_WO_SYNC. The daemon is built without the headers of PMIx.
inline constexpr int32_t kDeathEventCode = -200;
inline constexpr const char* kServerNamespace = "banyan-server";

}  // namespace banyan::pmi

// Limits that both the daemon and banyan-pmix apply.
#pragma once

#include <chrono>
#include <cstddef>

namespace banyan::pmi {

// As many as OpenPMIx keeps for clients that register a handler late. Deaths do not count.
inline constexpr size_t kMaxCachedEventCount = 512;
// How long a get without a timeout waits for a missing key, as in OpenPMIx.
inline constexpr std::chrono::seconds kDefaultKeyTimeout{2};

}  // namespace banyan::pmi

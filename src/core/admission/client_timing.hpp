// The times that the root of a resident tree and its clients must agree on.
#pragma once

#include "core/base/scheduler.hpp"

namespace banyan::client_timing {

using std::chrono::milliseconds;
using std::chrono::seconds;

inline constexpr seconds kHeartbeatInterval{1};
// After this much silence a client looks for the root again. It keeps its link meanwhile.
inline constexpr milliseconds kSilenceTimeout{1500};
// A client that was told to poll reconnects after this long.
inline constexpr seconds kPollInterval{1};
// After a failover, or after being told to poll, a client is back within this time. `stop` waits
// for that, so that the client gets its results.
inline constexpr seconds kReturnTimeout{3};
// How long attached jobs outlive the reset of a launcher's link. It covers an outage of 3 s.
inline constexpr seconds kReconnectTimeout{5};
// The same for a launcher that polls, has to find a new root, or is unreachable. A host that has
// to repeat ARP can miss the gaps between several outages.
inline constexpr seconds kSearchTimeout{15};
// The timeout that a new root continues, counted from a launcher's last frame.
inline constexpr seconds kUnreachableTimeout{23};
// A client gives up after searching for this long. It covers two failovers in a row.
inline constexpr seconds kClientTimeout{30};
// Until then a late launcher learns its results, and its repeated requests start no job again.
inline constexpr seconds kSessionTimeout = 2 * kClientTimeout;

static_assert(kSilenceTimeout > kHeartbeatInterval && kSearchTimeout < kClientTimeout);
static_assert(kUnreachableTimeout + kReconnectTimeout < kClientTimeout);

}  // namespace banyan::client_timing

#pragma once

#include <sys/types.h>

#include <chrono>
#include <string_view>

#include "core/job/rank_host.hpp"

namespace banyan {

// Traces the main thread of `pid` with eu-stack or, without that, gdb. Blocks until `deadline` at
// most. The process is stopped meanwhile.
RankStack trace_stack(pid_t pid, std::chrono::steady_clock::time_point deadline);

// `text` is the output of either tool. Frames inside MPI and libbanyan are dropped: they differ
// from moment to moment in ranks that wait for the same thing.
RankStack parse_stack(std::string_view text);

}  // namespace banyan

// Selection of banyan's own PMIx client, through the preloaded hook of pmi/pmix/preload.
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "pmi/job_layout.hpp"

namespace banyan::pmi {

// The hook's entry in LD_PRELOAD, or an empty string if it is not installed beside this executable.
// Throws std::system_error.
std::string find_hook_entry();

// The variables that replace those of `rank` in `spec`, so that its loader gets `hook_entry`, which
// may be empty, and nothing of another launch.
std::vector<std::string> make_loader_variables(const wire::JobSpecT& spec, Rank rank,
                                               std::string_view hook_entry);

}  // namespace banyan::pmi

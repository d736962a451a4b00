#pragma once

#include <string>

namespace banyan::os {

// Whether stat and access return at once for `path`: its lookup succeeds, or fails with ENOENT, in
// the kernel's cache and within a root file system that needs no server. Never blocks. Always false
// for a relative `path`, and before Linux 5.12.
bool is_cached_local_path(const std::string& path);

}  // namespace banyan::os

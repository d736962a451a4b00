// A short job spends a sixth of its time mapping and unmapping this executable in 4 KiB pages. Once
// the page cache holds it in huge pages, every later process of the machine maps those instead.
#pragma once

#include <thread>

namespace banyan::os {

// Returns a thread that moves the executable's code into huge pages of the page cache, if the
// kernel and the file system support that. Returns no thread if the code has huge pages already.
[[nodiscard]] std::jthread start_collapsing_executable();

}  // namespace banyan::os

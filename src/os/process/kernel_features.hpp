#pragma once

namespace banyan::os {

// Throws std::runtime_error, with a message for the user, unless the system calls of Linux 5.9 that
// every job needs are available. It tries them, because vendors backport some and containers filter
// some. Later features are optional wherever they are used.
void check_kernel_features();

}  // namespace banyan::os

#pragma once

namespace banyan::os {

// Asks the kernel to run the calling thread soon after it wakes, ahead of busy ranks. Needs no
// privilege, does not increase the thread's share of the CPU and is not inherited. Linux 6.12 and
// later honour the request; kernels before 6.6 favour waking threads by default.
void request_short_time_slice();

}  // namespace banyan::os

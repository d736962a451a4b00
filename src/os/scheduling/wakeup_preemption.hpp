#pragma once

namespace banyan::os {

// Gives the calling thread SCHED_BATCH if it has the default policy. It then keeps its share of the
// CPU, but does not preempt a running thread when it wakes up.
void disable_wakeup_preemption();
// Reverts that, if it is in effect. Must precede the creation of a thread or process, which would
// inherit the policy.
void restore_wakeup_preemption();
// Whether the calling thread has SCHED_OTHER, apart from disable_wakeup_preemption.
bool has_default_policy();

}  // namespace banyan::os

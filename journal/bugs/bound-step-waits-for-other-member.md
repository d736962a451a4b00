# A bound step waited for another member's CPUs

A tester found it. Coupled members hung until the time limit.

**Cause.** Every step had `waits_for_cpus`.

**Fix.** No step waits for CPUs. A step's CPUs are released before its slots, so the next step of a script finds them free.

**Test.** The reproducer `bound_step_waits_for_other_member`.

**Cost.** Steps that together bind more CPUs than a node has run unbound, with a warning.

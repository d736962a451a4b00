# A new root killed the steps of a suspended member

A tester found it. It did so 15 s after the failover.

**Cause.** The suspension stops the step's launcher and its relay, so neither connects to the new root.

**Fix.** A run's record says that it is stopped, and the root does not count the absence of a launcher that runs in such a job. A
timer that continues the relay by itself was rejected: under `scontrol suspend` the relay would search for a tree that is stopped
too, and give up.

**Test.** The reproducer `failover_kills_suspended_step` and `test_step_of_a_stopped_detached_member_outlives_the_root`.

**Cost.** One record per stopped or continued job.

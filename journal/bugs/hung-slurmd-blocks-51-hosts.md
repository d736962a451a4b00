# One hung slurmd blocked 51 hosts

The independent tester of launches found it: spares and members did not help above 50 nodes.

**Cause.** The step for the silent hosts had the hung forwarder at its head again, so no task announced itself and it was never split.

**Fix.** A step that is entirely silent for 3 s is halved, up to 32 steps in all.

**Test.** The reproducer.

**Cost.** None.

# After a failover, `stop` during a stall of the log lost confirmed results

**Found by** the independent tester of the same fix for the first root.

**Symptom.** `stop` returned 0, and after the stall the log had none of twelve confirmed results.

**Cause.** A successor root is killed when the daemon that started it exits, and that daemon waited only 2 s for it.

**Fix.** The stopped daemon waits until its root exits, and renews the watchdog's lease meanwhile.
It still gives up on a root that a signal has suspended for 2 s.

**Cost.** That daemon and its watchdog also remain until the stall ends.

**Test.** `tests/reproducers/stop/successor_stop_loses_results.sh`.

# `stop` during a stall of the log's file system lost confirmed results

**Found by** the independent tester of the operator's tools.

**Symptom.** With the file system frozen, `wait` confirmed twelve results and `stop` returned 0. After the thaw the log had none.

**Cause.** The stopping root waited 200 ms for its writer thread, and then exited with the last copy of the events.

**Fix.** A resident root exits only once its last write has returned. It answers `stop` at that time, or after 5 s.

**Cost.** During a stall `stop` takes 5 s longer, and the root's process remains until the stall ends.

**Test.** `tests/reproducers/stop/stop_during_log_stall_loses_results.sh`, whose stall now outlasts the answer to `stop`.

A last write that fails is [another bug](stop-with-unwritable-log-loses-results.md).

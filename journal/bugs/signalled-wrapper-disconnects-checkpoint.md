# A wrapped program lost its daemon at the job's signal

**Found by** a tester: below `bash -c './model; next'`, the fence of a checkpoint gave `BANYAN_ERR_DISCONNECTED`.

**Cause.** The signal killed the wrapper, whose exit was the rank's death.

**Fix.** While a job is being ended, a rank's exit is reported only when no process below it has an open session, or at the `SIGKILL`.

**Test.** The reproducer. **Cost:** such a rank's exit is reported up to 20 ms after its program's.

# After Ctrl-C, a bash script continued after its interrupted step

**Found by** a tester.

**Cause.** The step's launcher discarded its daemon's `SIGINT` without recording it, so it exited with 130 instead of ending by the signal. bash takes that for a handled signal.

**Fix.** The filter records the signal. The launcher raises it if the step's status is 130.

**Test.** The reproducer. **Cost:** none.

# A dead rank's script deferred the job's end for ever

A reviewer found it. The script waited for a monitor, and another rank's `MPI_Abort` had no effect after 100 s.

**Cause.** The deferral had no timer.

**Fix.** It ends after `--filter-timeout`, with a warning, if another rank still runs or has called `MPI_Abort`.

A timer on the node would have survived a failover, but cannot know that all other ranks have ended. It would then have killed a saving script for nobody's gain.

**Test.** The reproducer `wrapper_defers_abort_without_limit`, and two tests in `test_wrapped_programs.py`.

**Cost.** A script that saves results for over 60 s beside running ranks needs a larger `--filter-timeout`.

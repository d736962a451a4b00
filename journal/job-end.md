# Background writers and the kill timeout

## Background writers

**Problem.** `(sleep 2; echo done) >result &` was killed 1 s after its rank, with status 0, unless `/proc` made it look like a filter. srun, mpirun and Hydra keep that result.

**Rule.** A job waits while a rank's stdout or stderr has a writer, which `poll` on the daemon's end tells exactly. At `--filter-timeout` the job fails with 125, because
status 0 would hide the loss. The holders are killed first, so that `exec > >(gzip); sleep 600 &` still leaves a complete file. `--output none` now has pipes too.

**Kept.** The first version also dropped the wait for filters that hold neither stream. That truncated `model > >(filter >result 2>&1)`, which the manual promises
and `unreadable_filter_killed` requires. Signals need the same classification anyway, so the wait stays. The limit of 1 MiB on late output is gone.

**Changed tests.** Those that expected a holder to be killed after 1 s with status 0 now either expect 125 at a short `--filter-timeout`, or redirect the process's streams and keep their assertion.

## Kill timeout

**Problem.** `SIGKILL` always followed after 5 s and silently cut off checkpoints that mpirun (`odls_base_sigkill_timeout`) and srun (`KillWait`) let finish.

- The root puts the timeout into `EndJob`, and limits it to 5 s for a failed launch, which promises no rank after 30 s. Leases do not depend on it.
- `KillWait` is read from `slurm.conf`. `scontrol show config` would add a request to the controller, and its stalls, to every launch.
- The first version reported the `SIGKILL` as a warning. It is now part of the job's one message, which the event log keeps too.

## After the review

**An endless writer with a slow reader.** Backpressure suspended the timeout without limit. Nothing tells `yes &` from `cat large_file &`, so one of them must yield, and
the timeout is the promise that has an option. As in 0.3.0, backpressure is exempt for the first 1 MiB per rank, and always for filters, whose input is finite. A large late output with
a slow reader now fails with 125 at the timeout; 0.3.0 cut it off after 1 s with status 0. Counting all backpressure was rejected: a pager would cut off filters and short results.
The first version counted a detached process with unreadable files as a writer, so an `ssh-agent` would have ended a blocked filter's time.

**A holder outside the job.** `poll` says that a pipe has a writer, and the descendants' descriptors now say whether it is one of them. That compares inode numbers, and infers no role.
Unreadable files count as holding the pipe, so such a descendant is still blamed. `/proc/PID/fd` is empty after `pthread_exit` in `main`, so another thread is read too.
Rejected without a trial: killing the descendants at the timeout and polling again. It needs no `/proc`, but takes 60 s instead of 1 s, and hides a loss if both hold the pipe.

**The ending signal.** The writers in the groups of exited ranks get it 1 s after the node's latest exit, which is the time that 0.3.0 gave `save & exit 3` before `SIGKILL`. A longer
`save` needs a handler, or a rank that waits for it. The node reports the signal as lost output, so the time limit is not withdrawn. Other descendants are unchanged: signalling a monitor
would turn a success into 124. A writer that has left its rank's group gets no signal, like that of a running rank, so it still takes `--kill-timeout`.

**End-of-file on stdin: not fixed.** Three designs were considered, and none was built.

| Design | Fault |
|---|---|
| The input lasts while any process has the pipe open | A background reader of a terminal or an idle pipe fails the job at `--filter-timeout`. 0.3.0 gave 0 |
| It lasts only if data is pending at the exit | A rank can exit before the first chunk arrives, so the result depends on timing |
| It ends after 1 s without data | A slow producer, or load, makes the loss intermittent |

The first is right for a regular file. The daemon cannot know the source, so the next step is a field in `JobSpec`, and a lifetime for `JobInput` that ends with the job.

Six of the ten cases in `test_background_writers.py` fail without these fixes. The other four guard against regressions.

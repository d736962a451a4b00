# A session ends with its own process

**Problem.** The daemon watched only the process that it had started. Behind a wrapper, a fence succeeded 3 s after a participant's crash, and survivors waited
until the wrapper exited. A set-ID crash and a large rank's exit with 0 were late for a related reason: the report waited for a wait status.

**Invariant.** Every session has its process's pid, and no fence is confirmed once that process terminates (`termination_poll.cpp`, `rank_deaths.cpp`).

**Design.** [The earlier attempt](bugs/wrapper-delays-crash.md) treated the program's end as an ordinary death, and killed scripts that were saving results.
A death is now two events. The first fails fences and tells survivors; it has a provisional status of 1. The second, the exit of the rank's process, replaces
that status and lets failures end the job. The root defers every failure's `EndJob` in between, and tells the nodes to hold the 5 s of `--on-failure auto`.

| Choice | Rejected | Why |
|---|---|---|
| The pid comes from `SO_PASSCRED` | `getpid()` in `Initialize` | It is wrong in a PID namespace, and older libraries lack it |
| Pid and start time, polled every 2 s and at each confirmation | A pidfd | One more descriptor per rank, and it is silent during a core dump |
| The second poll reports the death | The first | `model \|\| exit` then takes the same path as before, with its true status at once |
| The root defers the end | Nodes hold back their reports | The order of failures would be lost |
| No limit on the deferral | `--filter-timeout` | Peers waited for that wrapper before too. A signal, the time limit and a lost node still end the job |

**PMI sessions.** Treating each unfinalized end as a death would break `model --help; model` where the first run stops without `MPI_Finalize` on all ranks, which works
under every launcher. So it is a death only if the rank is in a fence, or with `--on-failure continue`. Telling programs apart by their count of initializations
fails when one rank runs an extra client. `wrapper_delays_early_exit` therefore stays open under the default policy.

**Costs.** A second read of `/proc` per wrapped participant and fence, and one per session every 2 s. An MPI program that a dead rank's script starts next now fails.

**Exits just before a node's crash.** A rank that exits normally up to 0.1 s (0.3 s behind a paused relay) before its node crashes still counts as dead. Reporting each exit at once would
shrink that window to one network delay but not close it, and would cost the root a report from every node at the end of every job. The job has status 125 either way.

**Aborts.** `PMI_Abort` must choose between a hang and the buffer of a pipe whose reader has stalled for 8 s. It still drops the buffer, and its message now says so.
A Fortran abort within `print` cannot flush the locked unit, and lost all earlier lines if a wrapper had redirected stdout to a file. Ranks now get `GFORTRAN_UNBUFFERED_PRECONNECTED`.

## After the review

**An inherited session.** No fence counts a dead rank's entry, so the barrier of a process that had inherited the session never returned, and the root waited for its wrapper. Ending only
the deferral would not do: if every rank is dead, no survivor's fence fails. Such a fence now fails at once, and ends the deferral as a new session does. The job fails, whereas 0.3.0 gave 0,
because the exit of the session's process is a death with `--on-failure continue`.

**A peer's abort.** The root need not ask the nodes: `AbortPending` already reaches them 250 ms before the abort is reported. A node now reports each wrapped PMIx program that has ended by then as dead, with a pending exit.
If that report takes longer than the 250 ms, the abort ends the wrapper as before. PMI-1 is left out, because its program can exit while its own abort request is unread, and
the job would then wait for the wrappers of ranks that have all called `MPI_Abort`.

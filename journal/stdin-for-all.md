# Stdin for all ranks and members

**Problem.** Under `srun.banyan` only rank 0 read stdin, and in an ensemble only member 0. The others read end-of-file, and succeeded.

**Invariant.** A reader gets the whole input, or the command says that it did not.

| Choice | Why |
|---|---|
| The root announces input for all ranks, and nodes report their progress | Direct sends would open a connection from the root to every node |
| The launcher's window follows the fastest rank, limited by the fullest node | Following the slowest rank deadlocks the common MPI program in which only rank 0 reads. Following only the fastest leaves the root's queues unbounded |
| A rank that is 16 MiB behind and idle for 10 s is left behind, and fails the job if it reads on | Blocking hangs that program with a large input; a copy on each node's disk has no bound; closing the pipe would be a silent end-of-file |
| Members read a regular file by `pread`, and a pipe from a copy in `TMPDIR` | A queued member starts after others have ended, so a buffer in memory would have to block them |

**Cost.** One more descriptor per rank with `--stdin all`. Each member gets up to its window of an input that it never reads: 16 MiB in all, plus 64 KiB in its pipe.

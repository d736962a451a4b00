# Confirmed events on disk, and the plan for `start --resume`

## Problem

Commands confirmed results that existed only in memory or the page cache: after an attached `run`, `kill` or `stop`, or when a successor root wrote to a
removed directory or on another host. Sync errors and timeouts were silent. Each earlier fix had moved the root's log for one more kind of rename.

## Invariant

A command that confirms a submission or result finds its line in a log that it can reach, or appends it, then syncs, and otherwise says so
(`EventLogSync`). Where the root writes no longer decides whether a confirmed event survives.

## Options

| Option | Verdict |
|---|---|
| A directory of append-only segments, one per writer | Removes rotation, but `FILE.log` is released behaviour |
| The root syncs | A process cannot exit during `fsync`, so a slow disk delays the detection of its death. It also cannot help if its directory is gone |
| The command fetches the root's exact lines | A round trip that hangs with the root's disk and fails once the tree has stopped; by job, it needs an index in the root |
| **The command writes a substitute line from the result that it holds** | Needs nothing of the root. `log` and `wait` hide a substitute whose original they have |
| Always append beside a copy of the tree file | A second log for every copy on the same host; the original's log is searched first |
| Refuse submissions while the root cannot write | Without a shared file system, a failover would end the tree's service. Results are kept up to 64 MiB instead, and an event counts omissions |

`stop` now saves the root's unwritten events before its receipt, and the root stops the daemons only after a receipt. A tree writes nothing before it has
its tree file, or has ended while no other tree has that path, so the loser of two `start` commands is silent.

Two attempts failed existing tests. A root with `ulimit -f 0` rotated at every size, and so discarded what commands had appended; rotation now needs a limit of 512 KiB.
An event of its own for each warning changed the number of events per job, so warnings end the result's message instead.

## Cost

`run --tree -n 4` on four local nodes and four CPUs of a busy machine, alternating with 6355b8a3; milliseconds, median and worst:

| Job | Log on | Before | After |
|---|---|---|---|
| `true`, 100 runs | virtual disk | 16.7, 31.5 | 20.8, 41.7 |
| `echo`, 100 runs | virtual disk | 17.0, 87.3 | 19.3, 47.7 |
| `true`, 100 runs | tmpfs | 11.2, 26.3 | 13.6, 37.4 |
| 256 MiB of output, 3 runs | virtual disk | 1,091, 1,225 | 1,084, 1,416 |

The figures include the other changes since that commit. A stalled disk delays each command by 4 s instead of 0.5 s, since a shorter timeout would print the
message on a disk that is only busy.

## Design of `start --resume`

This was the plan; [what was built](queue-store.md) differs. The invariant extends to it without a change of `FILE.log`:

1. **The queue is a second file,** `FILE.queue`, with mode 0600 and append-only, because it holds environments and must not be rotated. A record is a length,
   a checksum, a format version, the tree's first incarnation, and a `SubmissionEntry` or `JobEntry` with host names and wall-clock times. Those tables
   then join the stable schema. A torn last record is ignored, and any other bad or foreign record is an error that changes nothing.
2. **Its writers are those of the log.** The root appends a job's record before its `job_submitted`. `EventLogSync::add_submission` gets the `JobSpec`, which
   `run --detach` holds, appends the record if it is missing, and syncs both files. So every confirmed job is beside the tree file of its submitter.
3. **Outcomes come from the log:** a job without `job_finished` is restored, in the order of its record, and each `job_started` without an outcome is a failed
   attempt. Rotation already keeps the events of unfinished jobs. A result that nobody confirmed can be lost with the power; that job counts as a failed attempt.
   An unsynced `job_started` can be lost too, so the first job of the queue that could have run must get a new run index and output suffix.
4. **No job runs twice at once:** `--resume` needs the evidence that `stop` needs for removing the tree file, and then waits for one lease.
5. The new root loads the entries through `JobLedger::attach_records`, and `start` writes a compacted `FILE.queue` by rename before the tree file appears.
   `stop --keep-queue` omits the results of queued jobs, and is one more field of `StopRequest`.

## Other releases

`stop`, `wait` and `log` use seven requests. Freezing those tables costs one `flatc --conform` test. A text protocol beside the frames would have needed a second
implementation of the search for the root, the relays and the event handover.

## Shutdown

- A node's first lease of 20 s outlasted `stop`. Waiting for it would double every unconfirmed stop. `start` now returns only after the nodes have shortened it,
  which costs one more status query. If a node is suspect at that point, all keep the long lease until the root's regular renewal, as before.
- A daemon confirmed the stop and then waited 2 s for a frozen root that it hosted. It now kills every hosted root but the current one first.
- The order to stop [bypasses a paused daemon](bugs/pause-during-stop-causes-connections.md).

## Changed tests

`test_every_command_refuses_the_tree` no longer lists `stop`, `wait` and `log`, which `test_stop_wait_and_log_work` covers.

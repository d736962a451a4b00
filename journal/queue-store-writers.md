# Who writes the queue store

## Problem

Testers showed 15 ways to lose or repeat a confirmed job. They had three causes: a start went ahead when its write had failed, a writer knew its files only by
their paths, and commands wrote records of their own, which differed from the root's. Without a durable write, "ran" and "never started" leave the same disk, so
no design both continues the queue and avoids reruns. The starts must wait, and then a root that cannot reach the store would stop the queue at every failover.

## Invariants

1. No rank of a detached job starts before that start is synced. A command returns 0 only for what is synced.
2. Only the root encodes records. Any process may write them, one at a time, and each change of the writer begins a file with a higher number.
3. A write succeeds only if, after its sync, the path names the file that has it and no claim exists. Any failure abandons the files.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| A root without the store | Wait for a command | The queue would stop at each failover without a shared file system |
| | Ask the nodes' daemons | The launch host need not be a node |
| | Write on the successor's disk, and gather at the resume | The hosts of a resume may differ |
| | **A process on the launch host, as a client** | It finds each root as any command does. The same code lets a command write, which replaced `submission` and `final` files |
| The launch host is lost too | Start anyway, and count all queued jobs as interrupted at a resume | The store would not know that this has happened |
| | **Wait** | `stop --keep-queue` on the returned host saves the queue |
| The store or a copy? | Compare the content | A copy of an idle tree's store is equal to it |
| | Device and inode | The device differs between NFS clients, and inode numbers of two tmpfs mounts can be equal |
| | **Inode and change time** | No copy can set the time. Where clients disagree on them, the cost is only that the launch host writes |
| A start that waits | Withdraw the run after 2 s | It never starts on a disk whose syncs take 3 s |
| | Admit nothing while writes fail | A command's writer would leave before the write of its job's start |
| | **Hold it prepared, without the launch timeout** | It keeps the slots that it would use anyway |
| Appends | Keep the file open | It prevents a read-only remount, and NFS then renames a deleted file |
| | **Open, compare inode and size, write, close** | `close` also reports NFS's errors |
| The claim | A new kind of file | Release 0.4.0 would neither see it nor accept it |
| | **A generation that repeats the old tree file** | Roots of 0.4.0 stop for it, and its `start --resume` reads it |

NFS keeps a failed lookup until the directory's attributes are fetched again, which an `open` of the directory forces (nfs(5), close-to-open consistency). So each check
for a claim opens the directory first. That has not been run on NFS.

## What went wrong

- At first only the first root trusted its path. After a restore and an immediate failover, no process accepted the restored store, and the queue stopped for good
  (`restored_directory_blocks_successor_log`). Every writer on the launch host now trusts the path.
- A directory that is replaced, then renamed, and then loses its root is still unknown to a successor, whose daemon has the deleted one open. Only commands then write the store.

## Checks

`admission-disk-faults` passed 1,600 seeds. With the rule of 0.4.0, a start after a failed or slow write, it fails at seed 1. It did not notice in 200 seeds when two writers
shared a file number, so only the argument above covers that rule. The simulator has no files: replaced and restored ones, and errors of `close`, are only in the reproducers.

One store went through seven trees of 0.4.0 and of this code in turn, each with a failover, and ended by `stop --keep-queue` or killed. Each job ran once.

## Cost

Four local nodes with four slots, on four CPUs of a machine with a load average of 70, alternating. The new build has other changes too.

| | 0.4.0 | Now |
|---|---|---|
| `run --detach true`, mean of 100, ms | 26.1, 27.2, 25.9 | 25.6, 24.3, 27.0 |
| `run true`, mean of 100, ms | 29.1, 27.4, 26.3 | 25.8, 27.8, 25.0 |
| 2,000 detached members of `true`, s | 3.04, 3.15, 3.05 | 3.32, 3.36, 3.21 |

The ensemble's 5 to 9% was not traced to one change.

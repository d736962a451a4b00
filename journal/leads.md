# Leads without a reproducer

The independent testers read or saw these once. An empty second column means that only the journal was searched.

| Lead | Tried | Verdict |
|---|---|---|
| Renaming the tree's directory loses later results | Rename, job, `stop`, `wait` | [Fixed](bugs/renamed-directory-loses-results.md), except after a failover |
| `umask 0177` or `0277` without root | A tree, `--broadcast`; Open MPI after the fix | [Fixed](bugs/umask-loses-results.md). The tree file's mode 0400 did no harm |
| `127.0.1.1` runs on a compute node | 12 hosts with agents | [Fixed](bugs/loopback-address-on-other-host.md) |
| `-c 1` leaves `SLURM_CPUS_PER_TASK=2` | Slurm's variables, local nodes | [Fixed](bugs/one-cpu-keeps-slurm-count.md) |
| `-x I_MPI_PMI` keeps `I_MPI_PMI_LIBRARY` | Printed a rank's variables | [Fixed](bugs/option-keeps-pmi-library.md) |
| `--configfile` parsing is quadratic | Long words | [Fixed](bugs/configfile-parsing-is-quadratic.md) |
| A job description near 17 MiB | Both sides of the limit | [Fixed](bugs/oversized-job-kills-root.md) |
| A cyclic placement with gaps is not recognized | `--exclude` of a middle node | [Fixed](bugs/cyclic-placement-with-gap.md) |
| `--broadcast` with `DT_RPATH` | A node with an outdated library | [Open](bugs/broadcast-ignores-rpath.md) |
| A finished rank is listed as dead | Paused the parent for 2.5 s, killed the node | [Open](bugs/paused-relay-loses-finished-rank.md) |
| `--export NONE` gives no `SLURM_PROCID` | Slurm's variables, local nodes | [Open](bugs/export-none-omits-slurm-rank.md) |
| A queued job runs after Ctrl-Z | A tree with one slot | [Open](bugs/queued-job-ignores-suspension.md) |
| A hung `%t` file system delays the time limit | Stopped a FUSE server | [Open](bugs/hung-file-system-delays-time-limit.md) |
| A read-only `/dev/shm` fails Open MPI | Compared with `mpirun` | [Open](bugs/read-only-shm-fails-open-mpi.md) |
| `banyan_init` fails under tcsh | A tcsh script | [Open](bugs/tcsh-disconnects-library.md) |
| `--exclude bad.txt` is taken for a host | `--dry-run` with such a file | Reproduced, and [as documented](../docs/placement.md#hosts): a file needs a slash, and unknown hosts are allowed. A refusal would break `--exclude node7` beside a file `node7` |
| `-n` beyond the tree's slots gives 2 | Before and after a node's death | Reproduced; docs/ensembles.md is corrected. It is 2 beyond the whole tree, as docs/placement.md says, and 125 if deaths are the cause |
| `dead_ranks` is empty after a failover |  | [Settled earlier](bugs/failover-turns-failure-into-success.md) |
| Ranks start under the first lease |  | [Settled earlier](promise-audit.md) for the lease's length. A node that is frozen before its ranks start was not tried |
| A refused run's late `O_TRUNC` |  | [Settled earlier](bugs/refused-run-truncates-output.md) for the launcher's files. A daemon's late `open` of a `%t` file was not tried |
| `banyan_ifence` pairs with MPICH's barrier |  | [Settled earlier](bugs/fence-matches-mpi-finalize.md) |
| Mixed jobs' table completion; full substitutes; empty contributions; abandoned blocks; a second `banyan_finalize`; a put without memory |  | [Settled earlier](fence-store-leads.md) |
| A replaced root answers `kill` and `nodes resume` | Read the code: both wait for a quorum | [Settled earlier](bugs/replaced-root-answers-clients.md) |
| A cold `--log` on a full disk, or over 4 MiB | Read the code: only resident trees rotate | [Settled earlier](bugs/cold-log-ignores-full-disk.md) |
| A stdin error loses its 125 |  | [Settled earlier](bugs/stdin-error-loses-status.md) |
| Python's `abort` loses stdout |  | [Settled earlier](bugs/binding-abort-loses-output.md) |
| A core dump delays a death |  | [Settled earlier](bugs/core-dump-delays-death.md): open |
| A false report of the root's crash ends the job |  | [Settled earlier](bugs/reject-and-crash-kills-nodes.md) |
| A pause lengthens the bypass timeouts |  | [Settled earlier](bugs/get-not-rerouted-after-earlier-pause.md) |
| `banyan_shrink(set, NULL)` |  | [Settled earlier](bugs/shrink-refuses-null.md) |
| `--broadcast` hides MPICH's version |  | [Settled earlier](bugs/broadcast-hides-mpi-library-version.md) |
| Idle links close without `on_incoming_link_closed` | Read the code: still so | No time |
| Each failover restarts a retry's wait | Read the code: still so; it only lengthens the wait | No time |
| Later jobs pass one that was refused for open files |  | No time |
| `-N2 -n3 --gpus-per-task=1` puts two ranks on one GPU | Slurm with `CR_Core` and two threads per core | [Fixed](bugs/slurm-ranks-share-gpu.md) |
| `getifaddrs` blocks a candidate |  | No time |
| Probes exhaust 1,024 descriptors at 2,000 nodes |  | No time |
| An outage at 80 nodes replaces the root; one-way blackholes and a failover kill a node |  | No time |
| A relay without room ignores pulls |  | No time |
| Receive buffers are outside the store's budget |  | No time |
| An unread ensemble exhausts 4,096 temporary paths |  | No time |
| A second MPI session crashes | Four libraries; compared with Hydra | [Open](bugs/second-mpi-session-crashes.md) |
| A path drops packets below 1,260 bytes | A limit of 1,100 bytes, at the launch and later | [Open](bugs/small-mtu-blackhole.md) |
| 1 MB of arguments times out with packet loss | 10% and 20% on all paths | [Open](bugs/lossy-network-times-out-large-launch.md) at 20% |
| No message during a long core dump | A sparse mapping of 8 TiB | [Open](bugs/core-dump-delays-crash-message.md) |
| A remote rank's `PMIX_LOCAL_PEERS` is the caller's | libpmix 3.2, 4.2 and 5.0 | [Open](bugs/pmix3-returns-own-local-peers.md) with 3.2 |
| `PMIx_Group_leave` crashes | Compared with `mpirun` | [Open](bugs/pmix-group-leave-crashes-client.md) |
| A rerun leaves a `.retry1` file | Two cold runs | [Open](bugs/rerun-keeps-old-retry-file.md) |

## Leads without a repeated run

- Ctrl-Z after Ctrl-C lost a checkpoint.
- Ctrl-Z during a cold launch stopped only the launcher. A bash loop continues after Ctrl-C, because the launcher exits with 130.
- Under Slurm, `start` on a fixed port after `stop` failed once in 30 cycles.
- By the code, the loser of two concurrent `start` commands logs `tree_stopped`, and `wait --report` after `stop` erases an earlier report.
- By the code, puts that fill the first halves of the nodes' shares last can exceed the machine's limit within one job too. Only [a second job's puts](bugs/other-job-exceeds-machine-limit.md) were run.
- By the code, a stop or a node's loss also fails a job that [counts as started after a failover](bugs/failover-starts-clock-of-preparing-job.md). Only its attempt time limit was run.

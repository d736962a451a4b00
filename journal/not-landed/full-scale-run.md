> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/full-scale-run.md`; its commits and figures are not those of the product.


## Scripted faults

Each earlier run lost evidence to injection from outside. With `run_cluster.py` every machine has the whole schedule beforehand.

| Choice | Why |
|---|---|
| Events of the local ranks trigger a fault, not a common start time. | Reaching all machines takes an unknown time, and fixed slots would leave them idle. |
| The first lost machine enters the wireup fence last. | The fence takes 0.2 s, and the ranks' starts are spread over seconds. |
| A lost machine drops packets with `nft`, and the kernel ends that. | It keeps its records, shows when its ranks end, and serves the next case. |
| Each machine corrects its records by UDP round trips to one clock. | The skew that the checker must allow fell from 52 ms to at most 9 ms, though on 16 machines instead of 250. |

A rehearsal at 128 x 64 on 16 two-core VMs (34a1804), one run per case:

| Case | Result |
|---|---|
| The root and 7 daemons paused | No death and no resent message; no pause exceeded 3.005 s |
| Gets of the other nodes: no fault, a lost machine, 7 paused daemons | 0.22, 0.21, 0.23 s |
| Open MPI at 128 x 32: a lost machine; pauses | ended and named after 5.5 s; status 0 |
| A dead host | named after 30 s; no process left |
| Two lost machines and a rack of four | **Failed**: 192 messages were delivered across the partition, and a fence succeeded |

That failure was the script's. The machines have a second address, to which daemons fell back after 0.5 s. Namespaces with two addresses show the same
escape, so `--interface` is now required, and the local rehearsal has a second network. The corrected case was rehearsed only there.

Three of four local rehearsals passed. In the other, one launch failed before its tree had formed, because the root was silent for 8 s. The load average
was several hundred, and other tests were using namespaces. The cause is unknown, and 193 further launches did not repeat it.

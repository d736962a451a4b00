# From the launch command to the first rank

## Problem

At 2,000 x 64 the spawns need 0.55 s, but the first rank started after 1.0 to 1.4 s, depending on the VMs, with the machines 86% idle. On 248 VMs, 911d0abd committed after
0.73 to 0.83 s, and had the vote 0.11 to 0.22 s later. At 16,120 x 8 the figures were 1.24 s and 0.68 s. One trace of 1,984 x 64, in ms since the commit:

| Event on a node | Median | 90% | Last |
|---|---|---|---|
| The spec has arrived | 50 | 87 | 148 |
| The job is prepared | 55 | 90 | 149 |
| `StartJob` has arrived | 175 | 198 | 244 |

So the checks take 3 ms and the go 25 ms. The time is in two chains, each with one step per level of the spawn tree:

| Chain | Steps per level |
|---|---|
| Spawns | The delay of 50 ms. **Only then** the name lookup, the first contact, and the handshakes of TCP and TLS with the agent. Then the daemon's start |
| Callbacks up, table and spec down | **Segments of 536 bytes**, so dozens of packets per child and several round trips of slow start. Each level also handles a frame before it writes it |

No timer, helper process or new connection lies between the commit and the first rank: the [shortcut](spawn-shortcut.md) had removed those.

## Test bed

The kernel has no `netem`. So each host is a network namespace with an agent and a TUN device, and a program passes their packets. It adds 0.7 ms each way, 50 us per packet
at the sender and at the receiver, in series, and 34 ms to the first contact of two hosts. The MTU is 60,000. All hosts share six CPUs of a busy machine, so the test bed
serves up to about 127 daemons; at 1,000 the program itself was starved, and launches failed with either build. A variable of 20 KB stands for the table of 2,000 nodes.

Figures are medians of 5 to 15 alternating launches of `true`, in ms, with serial spawns of 50 ms unless stated. The test bed's 34 ms come from earlier VMs; the VMs above
committed within 0.28 s of the floor, which bounds what the early connection can gain there.

## Options

| Option | Measured | Before | After | Verdict |
|---|---|---|---|---|
| **Connect to the agent during the spawn delay** | Commit of 31 x 1 (floor 250) | 443 | 288 | Removed |
| | Of 127 x 1 (floor 350) | 618 | 469 | |
| | Of 15 hosts with 8 nodes (floor 350) | 601 | 430 | |
| **Probe launch links for large segments** | Vote of 63 x 1, with 20 KB | 150 | 28 | Removed |
| | Its packets, in the whole job | 8,721 | 3,644 | |
| Probe in every launch | Commit of 1, 2 and 8 hosts, default options | 23, 25, 29 | 26, 31, 35 | Rejected. From 64 nodes on only: 30 and 32 for 1 host, 49 and 51 for 8, on a busier machine |
| **Write the table, spec and go before handling them** | Vote of 63 x 1, with 20 KB | 28 | 28 | Kept, see below |
| **Relay callbacks as flat vectors** | CPU time of a simulated launch of 16,384 | 1,009 | 682 | Kept |
| **Repeat an unanswered connect after 0.2 and 0.4 s** | Commit of 64 x 1 at 0, 1 and 5% packet loss | 400, 1,381, 3,896 | 409, 815, 1,495 | Kept |
| Plan the shares with a start latency of zero | Commit of 62 x 1; of 31 hosts with 4 nodes | 371; 445 | 369; 449 | Rejected |

**The early connection** gains only with `--spawn-delay`. That delay stands for the whole cost of a login, and the agent's real login was added to it. The daemon still starts at the
end of the delay, and the parent still has one spawn at a time. ssh and launches without a delay are unchanged.

**The probe.** Launch links had small segments because they cannot be replaced after a [stall by a wrong MTU](bugs/mtu-blackhole-fails-launch.md), and TCP fixes the size at the connect. But before its first frame
a link can be discarded. So the child dials with segments of up to 8,960 bytes, passes one each way, and dials again with 536 if that fails. Links within a host need no probe.
A host with a wrong MTU now costs about 0.2 s per link. An MTU that becomes wrong between the probe and the commit now fails that link, as a reset does.
Compressing the table instead would by calculation only halve it, because ports and incarnations are random.

On 64 hosts with default options and a spec of 3 KB, the probes delay the commit by 14 ms and shorten the vote by 15, so that is about where they begin to pay. With a wrong MTU on the root's first
child, serial spawns and 20 KB, the vote ended after 905 ms instead of 789.

**The repeated connect.** I found this while checking the probe under packet loss. The kernel repeats a lost SYN after 1 s, and a launch has two connects per host, so at 1% loss nearly every launch of 64 hosts
waited that second. The first attempt stays open, so a slow first contact loses nothing.

**The early write** shows no gain here, where a level handles the table and the spec in 0.6 ms. It takes that time off each of 11 to 15 levels, for one more packet per level. On the VMs a node's
`prepare` span alone has a median of 3 ms and a 99th percentile of 27 ms. [An earlier attempt](spawn-shortcut.md#not-kept-writing-before-handling) had the same local result.

**The planner.** I guessed that it skews the shares too much, because it takes the callback's latency, 9 to 15 ms, for the 5.5 ms after which a child spawns. Equal halves are no faster.

## Removed again

- **The early connection** (bc65e2c5) ran only under `--spawn-delay`, which exists for benchmarks. It changed what the benchmark measures, and gained no user anything.
- **The probe** (2601f5de, 8cc37951) weakened a promise: an MTU that became wrong between the probe and the commit failed the launch. An established IPv4 socket cannot lower its segment size,
  so keeping both needs launch links that resume on a new connection. By the test bed that would gain 0.12 s at 2,000 nodes.

## Together

Against 911d0abd, with 20 KB, and with both of the removed changes, which had nearly all of this gain.

| Launch | Commit | End of the vote | All ranks started |
|---|---|---|---|
| 64 x 1 (floor 350) | 570, now 394 | 732, now 429 | 762, now 488 |
| 16 hosts with 4 nodes (floor 350) | 549, now 375 | 615, now 405 | 650, now 452 |
| `--local-nodes 250`, `sparse`, limited by the six CPUs; launches vary by over 20% | 600, now 623 | 771, now 769 | 875, now 919 |
| `--local-nodes 16`, `sparse`, default options | 35, now 34 | 42, now 43 | 53, now 50 |

## Not built

- **Check the job while the tree forms, and let the table carry the go.** It would save the way up and the way down, about 50 ms by the trace. But a daemon has no node index before spares are assigned, and the checks
  depend on it: its programs, CPUs, GPUs and output files. And machines [spend that time](not-landed/start-phase.md#where-the-time-goes) mostly on the links that the ranks need anyway, which would then delay the ranks' start instead.
  [A bound without any vote](not-landed/start-phase.md) gained nothing on 24 VMs.
- **Open the control, heartbeat and fence links after the go.** The same work would move into the ranks' start, where the slowest VM has no idle time.
- **The shortcut for trees of at most `--radix` nodes.** With serial spawns their spec can wait for one first contact. With default options the spawn tree is the control tree.

## What remains

A level of the spawn tree costs 5.5 ms here beyond the delay: 3 ms from the request to `main`, 1 ms for the watchdog's forks, and 1.3 ms for the thread, the interfaces and the port.
A daemon of the last round then needs 5 ms for OpenSSL's initialization and its callback, or 9 ms across hosts.

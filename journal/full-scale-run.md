# The promise checker on separate machines

`docs/performance.md` has the launch times. These are the fault runs, with what went wrong in them.

## 64 one-core VMs

| Job | Faults | Result |
|---|---|---|
| 512 x 4 | 3 s pauses of 5% and of the root, a 3 s partition, a blackholed pair; then under 1% loss a machine lost, six cut off, one paused for 7 s | Passed; worst detection 5.74 s |
| 256 x 4, resident | the root's machine cut off, twice | 7.44 s; two reports, below |
| 128 x 64, 245 MB table | a machine lost in the wireup fence, 3 s pauses, six cut off | 5.96 s; one kind of report, below |

With 50 ms allowed for clock skew, the last two runs reported eight fences that succeeded up to about 80 ms
before their last entry. The allowance was a wrong guess. In every fence of both jobs the same machines'
return times were offset alike, from -102 to +27 ms, and constant offsets exist that order every entry
before every return. The resident run also lacked one machine's records, because the next run destroyed
that machine before they were collected.

## 2,000 x 64 on 1,000 one-core VMs

The records of 127,744 ranks hold 11.6 million gets and 2.4 million delivered messages, with no wrong
value, order or disagreement. The machine that was lost in the wireup fence failed it 5.87 s after the last
entry, and the survivors' next fence succeeded in 5.87 s. A 3 s pause of the root killed nobody. Twenty
machines were cut off, declared dead and reconnected. A launch with one dead host named it, started no rank
and left no process on the 998 machines checked.

The run is incomplete as evidence:

- Injecting a fault took 4 to 15 s at this size, so detection times are uncertain by 7 s.
- The pause of 5% of the machines therefore lasted about 5.5 s, not 3 s, and they were declared dead. The
  fault model allows that, but the run says nothing about 3 s pauses of daemons.
- The launch machine's files were not retrieved before the machines were released. Its 128 ranks' records
  and the report are lost, so the report was not checked.
- One fence appeared 73 ms early; the measured clock offsets span 177 ms.

## 2,000 x 64 on 250 two-core VMs

The same commit and faults, where injection is fast enough: the pauses of the root and of 104 daemons
lasted 3.0 s and killed nobody. The checker passed, with the measured clock skew of 52 ms, on 127,488
ranks, 12.8 million gets and 2.4 million delivered messages. The lost machine failed the wireup fence after
5.8 ± 1.5 s, and 20 machines that were cut off were known dead after 5.8 ± 0.8 s. The launch with one dead
host passed too, and left no process.

## Second run, after the failover, stream and store redesigns

### Launch times

The first run on 1,000 VMs (3b51aab) had a floor of 10.43, 9.17 and 9.09 s:

| Case | First run (s) | Its median | Second run's median |
|---|---|---|---|
| `sparse` | 10.41, 10.01, 8.81, 8.39, 8.73 | 8.81 | 9.01 |
| `table` | 8.40, 8.26, 8.10, 8.34, 7.82 | 8.26 | 9.21 |
| `all` | 25.05, 25.35, 26.57 | 25.35 | 28.66 |
| `sparse`, `stream` | 3.78, 3.55, 3.44, 3.61, 3.40 | 3.55 | 2.60 |
| `sparse`, `baseline` | 22.23, 20.43, 19.27 | 20.43 | 18.53 |

The default was 2 to 13% slower in the second run, on other VMs with the same median floor. To look for a
regression, 5ef6425 and 613611f alternated on 64 one-core VMs at 128 x 64:

| Case | 5ef6425 (s) | 613611f (s) | Medians |
|---|---|---|---|
| `table`, 262 MB | 7.08, 8.39, 8.02, 7.26, 7.47, 6.99 | 8.24, 7.42, 6.54, 6.67, 7.02, 6.37 | 7.37, 6.85 |
| `sparse`, 262 MB | 6.29, 6.76, 6.56, 6.47 | 6.73, 6.59, 6.59, 6.31 | 6.52, 6.59 |
| `all`, 17 MB | 2.03, 2.12, 2.04 | 1.93, 1.87, 2.22 | 2.04, 1.93 |

That shows neither a regression nor a clear gain: ranks enter the fence 0.7 s sooner, and the fence takes about
as much longer. A regression that appears only at 2,000 nodes is not excluded.

The egress limiter was a wrong suspect. At 2,000 x 64 on 250 VMs, `sparse` took 10.55, 9.11, 9.29 and 9.62 s with
it, and 10.18, 9.76, 9.31 and 8.47 s without, alternating.

### Faults

Each machine now paused its own daemons at a fixed time, so no pause exceeded 3.001 s. The machines to be cut off
sent a datagram to the launch machine every 0.1 s, and the last one gave the fault's time.

On 1,000 VMs (a9965c6), starting the script on all machines took 61 s instead of the 28 s allowed. The root's pause
fell in the wireup fence, the machine was lost after that fence, some pauses began late and lasted as little as 1.4 s, and
the 20 machines were not reconnected in time. The launch with a dead host therefore had 21; no process was left on
999 machines 18 to 24 s later. The run on 250 VMs (98a0ff5) followed the whole schedule.

**The checker failed on both runs at first**, only for the partition:

| VMs | Violations | Last message that arrived across the partition |
|---|---|---|
| 1,000 | 1,658 acknowledgements, one fence's success, 1,958 nodes' deadlines (12.5 s), 412 late terminations | sent 7.18 s after the logged time |
| 250 | 28 acknowledgements | sent 0.36 s after it |

The datagrams timed only the links to the launch machine. Every late acknowledged message is also in its receiver's
record, and on 1,000 VMs messages from each of the 20 machines arrived for at least 6 s more, so the other links were
still up. With the fault's window extended to the last arrival, the checker passed on both: 127,872 and 127,488 ranks,
10.3 and 10.5 million gets, 1.9 million delivered messages each. That window comes from the same records, so it cannot
test acknowledgements during the injection. A better probe would connect each cut machine to many others.

### Launch times on 250 two-core VMs, without pauses

8 nodes each; commit c42f288. No launch failed. The floor, measured first, was 11.82 and 7.49 s, and the launch
floor 1.05 and 0.90 s.

| Case | Launches (s) | Median | Against the floor's median / best |
|---|---|---|---|
| `sparse` | 10.55, 10.55, 9.11, 9.29, 9.62 | 9.62 | 1.00x / 1.28x |
| `table` | 12.07, 8.74, 9.46, 9.21 | 9.34 | 0.97x / 1.25x |
| `sparse`, `stream` | 3.31, 3.48, 3.77 | 3.48 | 3.6x / 3.9x the launch floor |
| `table`, `stream` | 10.63, 11.00, 11.08 | 11.00 | 1.14x / 1.47x |
| `sparse`, tag `baseline` | 16.96 | | |

## Third run: 9656c2b on 250 two-core VMs

The machine budget did not allow 1,000 VMs again. The run was rehearsed on 30.

Preallocating the table (table-allocation.md) gained 6% on 32 one-core VMs, and nothing measurable here. In five
alternating pairs `sparse` took 13.82, 12.69, 13.47, 12.21 and 11.94 s, against 13.51, 12.89, 12.25, 13.40 and 12.23 s at
fc1fe10. The last two pairs were added, in the opposite order, because the first three suggested a loss. The last rank
enters the fence at 3.3 s instead of 2.4, and the fence takes 9.3 s instead of 10.2 (medians). The likely cause, not
profiled: with eight nodes on two cores, one node's preallocation takes the CPU from the others' starting ranks.
With a table of 17 MB (128 x 64 on 32 VMs, 14 pairs) the medians were 1.94 s at 4b2d8a6 and 1.87 s at fc1fe10, and both
means 1.94 s.

This time each machine that was to be cut off exchanged datagrams with every machine on the other side. All 9,160
directed links went down within 0.6 s, and the checker passed at once with that window: 127,488 ranks, 6.5 million gets
and 1.5 million delivered messages. The injected faults came about 6 s late, but the machine was still lost inside the wireup
fence, and the root's pause fell inside the survivors' repetition of it. After the launch with a dead host, no process
was left on the 249 machines 10 s later.

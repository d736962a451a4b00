# Crash detection on slow links

## Problem

A crash must be known to every survivor in 1 s. On idle links that took 0.11 s, but during a 2 MiB
fence on 24 Mbit/s links with an 8 MB FIFO up to 1.01 s, and once 1.21 s under TSan.

Timestamps in the membership code, over eight crashes in `tests/promises`:

| Step | Time after the crash |
|---|---|
| The first connection is refused | 1 to 150 ms |
| The verdict | 66 to 568 ms |
| The last daemon has the view | 184 to 574 ms |
| The last rank knows | 364 to 928 ms |

No step dominated: any of about 15 serial packets could be delayed, by up to 185 ms. The kernel limits
the transmit queue per socket, and a daemon sends to several neighbours. In `test_slow_link.py` the median
backlog of a busy queue was 160 KB.

## Options measured

Until the last rank knows. All ran on a 32-core VM with other load, and only the last two rows were
alternated with each other.

| Design | Crashes | Time |
|---|---|---|
| 1. Writes of 64 KiB wait while 32 KiB are in the host's queue | 32 | 0.13 to 0.66 s |
| 2. Limit and writes of 16 KiB | 16 | 0.08 to 0.39 s |
| 3. As 2, with Reno instead of BBR | 8 | 0.08 to 0.35 s |
| 4. Limit of 32 KiB, writes of 16 KiB | 32 | 0.10 to 0.60 s |
| 5. As 4, and a checkpoint per 4 KiB of announcements instead of 64 KiB | 16 | 0.12 to 0.29 s |
| 6. As 4, and a checkpoint per 64 announcements | 24 | 0.10 to 0.57 s |
| **7. As 4, and a checkpoint per 16 KiB (kept)** | 24 | **0.11 to 0.28 s** |
| Unchanged | 24 | 0.45 to 1.01 s |

Under TSan and ASan, eight crashes with design 7 took 0.15 to 0.37 s.

With design 2 the view was everywhere by 0.14 s, but the announcement of the dead ranks took up to
130 ms per hop. BBR's pacing was a wrong guess (3). A view change sends the announcement log again, ahead
of the deaths. That it held many small entries was another wrong guess (6): it had 6 to 27, of up to 28 KB
each. The price of 7 is up to four times as many checkpoint ballots. The shorter interval was not
measured without the limiter.

Design 2 halved its limit after any long wait, so a fast device that completes packets in batches every
few milliseconds would have got 16 KiB per batch. That was found by reasoning; the test machine has no
`netem` to show it. Design 4 keeps two packets queued and doubles the limit whenever the queue runs
empty, as the kernel's byte queue limits do. Its median backlog is 34 KB.

## Cost

Fence time on 8 network namespaces, alternated; median and range in ms. No difference exceeds the
noise. Real network devices were not measured. Peers on one host bypass the limiter.

| Link, table | Runs | Unchanged | With the limiter |
|---|---|---|---|
| 24 Mbit/s, 2 MiB | 3 | 848 (845 to 932) | 810 (736 to 878) |
| 1 Gbit/s, 32 MiB | 7 | 355 (318 to 421) | 356 (312 to 429) |
| 10 Gbit/s, 64 MiB | 15 | 279 (158 to 402) | 267 (144 to 349) |
| Unlimited, 64 MiB | 11 | 148 (125 to 166) | 151 (130 to 174) |

## Rejected without building

- **A receiver's window that follows its rate.** A receiver cannot tell a slow link from a busy sender,
  so the window would shrink on one-core nodes too. It would, however, also limit queues in switches,
  which the limiter does not see.
- **A verdict on a prober's report instead of at the next evaluation.** That is worth up to 100 ms, but
  with short queues the reports usually arrive before the first evaluation.

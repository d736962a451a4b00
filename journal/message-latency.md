# Latency and bandwidth on one machine

## Problem

On one-core VMs the network hid the daemons' cost. On one 32-core VM, at 64 x 3, four goals were missed: ping-pong
took 1.5 to 1.6x plain TCP, a bulk stream reached 47% of it, a barrier took 1.68x four traversals, and a bulk stream
raised the ping-pong p99 6.4x. "Quiet" figures below are from an idle VM, three runs each. The others are from a
shared one, where the same binary gave 420 to 1,900 MB/s, so only their profiles mean much.

## Small messages

The guess was too many system calls. A hop costs `epoll_wait`, `recv`, `epoll_ctl`, one or two more `epoll_wait` and
`send`, but the avoidable ones take 1 to 3 us each. In a ping-pong, 52% of the daemon's samples and 56% of a
rank's were in the wake-up of another task or in its own: a halted virtual CPU needs the hypervisor to restart it.
So the floor is the wake-ups (4 to 8 per round trip, about 30 us each), and only polling removes them.

| Quiet, p50 in us | Same node | Neighbour | Farthest |
|---|---|---|---|
| Plain TCP, blocking | 140, 137, 133 | 150, 150, 166 | 204, 239, 227 |
| Before (fdb13ef) | 150, 140, 128 | 219, 231, 223 | 402, 332, 344 |
| 953e1a0 with polling disabled | 130, 133, 140 | 252, 215, 212 | 362, 350, 362 |
| 953e1a0 | 24, 25, 25 | 70, 79, 74 | 108, 108, 140 |

The whole gain is polling's, and the reference does not poll. A machine without idle CPUs keeps the old latency: on one
core a two-node ping-pong took 100, 100 and 122 us before, and 104, 106 and 130 after. a25615a then removed
the one `epoll_wait` per wake-up that the new loop had added there.

## Beside a bulk stream

A link wrote or read up to eight buffers of 64 KiB per event, and a small message needs up to three iterations of the event
loop per daemon. Now a link moves one buffer and then lets three iterations pass. Quiet, ping-pong p99 in us:

| | Beside bulk | Idle |
|---|---|---|
| Before | 3,692, 3,956, 3,956 | 972, 558, 558 |
| One buffer at a time, payload slots, polling disabled | 1,079, 1,136, 1,197 | 630, 549, 620 |
| With polling | 578, 558, 558 | 212, 215, 289 |

## Bulk streams

A relay of the reference needs 32 to 55 us per 64 KiB. The sending daemon needed 110, of which AES took 9.

| Change, cumulative | Share of the sender's profile that it addressed | Quiet, neighbour (MB/s) |
|---|---|---|
| Before | | 536, 704, 719 |
| Payload slots, one buffer at a time, polling | 7% copy out of the rank's socket, and one of four `memmove`s (17%) | 693, 712, 560 |
| Writes of whole segments | 24% in BBR's pacing timer | 921, 659 (disturbed), 1,039 |
| Encryption straight from the slot | 19% in two copies of cold memory | 962, 853, 1,004 |

The first step gained nothing on the quiet machine, which was a surprise. A write of four TLS records is 141 bytes longer
than a loopback segment, and `MSG_MORE` does not hold the remainder once an acknowledgement arrives: `ss` showed a mean
segment of 36 KB. BBR then paced the second packet with a timer, and programming it exits to the hypervisor.
Reno on the link also removed that cost (1,844, 1,450 and 1,034 against 853, 777 and 849 on the shared machine), but only
for loopback, and after the fix it made no difference (quiet: 1,092, 967, 890 against 924, 820, 1,094).

On one core, two nodes went from 374, 344 and 335 MB/s to 475, 499 and 494 with the third row.

The reference reached 1,410, 1,283 and 1,621 beside the last row, so the goal of 70% was still missed. In local profiles
`send` had 38% of the sender's time, so commit f620cdd ran it on a second, polling thread while the event loop encrypted
the next buffer. In 12 alternating quiet runs the median was 836 MB/s (613 to 1,019) with the thread and 949 (665 to 1,134)
without, and it was removed. On the shared machine, when it is idle, the stream equals the reference (medians of 14:
1,550 against 1,450). On quiet machines it reached 68 and 66% (5a7e284), and 57% of 1,650 MB/s (293f286).

Two copies inside OpenSSL's record layer remain. Kernel TLS would remove them, but this kernel lacks it.

### The quiet machine's profile

It has another CPU than the shared one: a Zen 3 without AVX-512, so OpenSSL's AES-NI code encrypts. Shares of each
process's samples, in one run that reached only 679 MB/s under `perf`:

| Process | Largest costs |
|---|---|
| Sending rank | generation 9%, copy to the slot 9%; it polls for over half of the time |
| Sending daemon | AES-GCM 20%, the kernel's copy 12%, `memmove` 9%; the rest is spread over TCP, TLS and the event loop |
| Receiving daemon | AES-GCM 25%, `memmove` 9%, the kernel's copy 7%; likewise |
| Receiving rank | copy from the slot 35%, verification 4%; it polls for at least 39% |

So the two daemons are the limit, about equally, and no single cost dominates. Variants ran alternately, on two VMs.
Each rate is the median of 20 samples, in MB/s; the quartiles are about 10% away from it.

| Variant on the first VM | Rate |
|---|---|
| Plain TCP | 1,490 |
| Before | 858 |
| A: queued large messages wait for grants, and take no restored eager credit | 987 |
| A, 4x link window | 944 |
| A, 4x link window, 2x receive window | 835 |
| B: 16x eager allowance (no grants at all), 4x link window | 952 |
| B, no event loop iterations between buffers | 966 |
| B, OpenSSL keeps its buffers | 1,004 |
| B, reads and writes of 128 KiB; of 256 KiB | 1,034; 1,116 |
| B, Reno; with 256 KiB too | 1,058; 1,142 |

| Variant on the second VM | Rate | Ping-pong p99 beside it (us; idle 279) |
|---|---|---|
| Plain TCP | 1,611 | |
| Before | 839 | 516 |
| A | 935 | 539 |
| A, a quarter of the `ReportConsumed` frames | 907 | 512 |
| C: the same, 2x link window | 953 | 530 |
| C, reads of 256 KiB | 1,035 | 687 |
| C, writes of 256 KiB | 903 | 853 |
| C, both of 128 KiB; of 256 KiB | 921; 1,020 | 804; 1,296 |
| C, reads of 256 KiB, four writes per event | 1,062 | 1,146 |

The guess that windows or credit frames limit the stream was wrong. Larger writes use up the p99 goal. Reno would help only
emulated nodes, and the reference would keep BBR. A (a90367c) and the larger reads (b489589) stayed. The reads apply only
after a frame with a full fragment, so fences and floods of smaller messages are read as before. Why A gains is not known.

On a third VM the two commits together gained less: 942 to 997 MB/s in 24 alternating samples each, with overlapping
quartiles (831 to 976, 901 to 1,075). Five full runs there reached 79 and 84% of TCP, but mostly because its TCP was slower
(1,321 and 1,244 MB/s). Against the second VM's TCP the goal is still missed. AES-GCM with 256-bit VAES, which this
CPU has, is in neither OpenSSL 3.0 nor Debian's IPsec library 1.3.

On four pairs of one-core VMs, with 20 alternating samples each, the two commits raised the median from 120 to 128 MB/s (93 to 139,
106 to 153). The p99 of a ping-pong beside the stream stayed at 36 to 38 ms, but its p50 rose from about 3.5 to 4.5 ms. That p99 is
10 to 20 times the idle one. Plain TCP streams there show stalls of the same length, so the guess is the network's tunnel;
[message-tail.md](message-tail.md) traces it. The published ratio is lower because the farthest ping-pong has a relay, and so a higher idle p99.

## Barriers

A trace showed no spare message or system call on the critical path: it is ten wake-ups, against the
reference's eight. Quiet, p50 in us; the first run was disturbed, and the reference took 1,261, 1,024 and 1,006.

| Who polls | Runs |
|---|---|
| Nobody | 2,272, 1,978, 1,846 |
| Nobody, radix 4 | 2,195, 2,120, 1,911 |
| Nobody, radix 16 | 2,435, 2,157, 2,013 |
| Nobody, all processes `SCHED_BATCH` | 2,048, 1,783, 1,607 |
| Anyone, while the runnable threads fit the CPUs | 2,353, 1,911, 1,722 |
| The same, sampled every 50 us | 2,013, 1,693, 1,552 |
| Mean wait below 900 us, at any load | 2,847, 1,579, 1,525 |
| Mean wait below 350 us, at any load | 2,478, 1,351, 1,283 |
| Mean wait below 200 us, at any load | 2,157, 1,448, 1,351 |
| The same with `pause` instead of `sched_yield` | 2,353, 1,911, 1,607 |

Polling pays for the root and the eight inner nodes, and harms when the leaves join in. The load check defeated it:
each release makes 192 ranks runnable for a moment. A thread with a mean wait below 300 us now ignores the load for
10 ms after it has seen half of the CPUs idle. That gave a median of 1,693 us in 12 runs (1,552 to 1,911; p99 2.4 to 4.5 ms), against
1,261 and 1,097 for the reference, whose third run was disturbed. It is less than the unconditional rows gained. While the host withheld
3 to 5 of the 32 CPUs on average, barriers took 7.5, 11.6 and 9.7 ms and the reference 2.4, 1.9 and 4.5. A guest cannot see
that load in its run queue, so polling continues there.

Wider conditions gained nothing later (medians of 10 runs, reference 1,499 us): 1,552 us unchanged, 1,538 if any load that
fits the CPUs starts the 10 ms, and 1,621 with a mean wait of up to 400 us as well. The ratio fell from 1.44 to 1.04 mostly
because the reference was slower on those VMs.

Letting only the last rank of a node wake the daemon gained nothing measurable on 32 cores. It stays for one-core nodes:
two nodes on one core went from 279, 284 and 279 us to 279, 270 and 270, together with the other changes.

## Costs

Polling uses idle CPUs' time, so a relay's messages per CPU second fell from 2.8 to 1.6 million on the 32-core VM. `libbanyan`
grew by 9 KB of text. With all windows full a daemon grows by 37 MB, also when large messages
have touched every payload slot before small ones fill the heap.

## Absolute figures of release 0.1.0

64 x 3, on 64 one-core VMs and on one 32-core VM.

| Case | Cluster: p50 / p99 (ms) | Rate | Local: p50 / p99 (ms) | Rate |
|---|---|---|---|---|
| Ping-pong, neighbour | 2.1 / 5.2 | | 0.066 / 0.17 | |
| Sends of 1 MiB, neighbour | 9.7 / 43 | 80 MB/s |  |  |
| Barrier | 18 / 32 | | 2.4 / 6.2 | |
| Halo exchange | 6.8 / 29 | | 4.1 / 14 | |
| Incast flood, 64 B | 390 / 582 | 0.48 million/s | 79 / 122 | 2.6 million/s |
| Random flood, 64 B | 32 / 91 | 5.2 million/s | 33 / 70 | 5.5 million/s |

A flood's latency is mostly queueing, because each rank keeps `--window` batches unanswered.

# PMI-1 at full scale

At 2,000 x 64 the `table` pattern did not finish in 120 s and `sparse` took 12.4 s. A value of 2 KiB took three
round trips on a core that 256 ranks share, and every node collected and indexed all keys, whatever it read.

The local figures below are from a machine with a load average of 150 to 700, so they are CPU times.

## What the libraries request

From `strace` at 3 x 2, and MPICH's source for how it grows. All begin with `init`, `get_maxes`, `get_appnum`,
`get_my_kvsname` and `PMI_process_mapping`.

| Library | Keys | Who reads | `vallen_max` |
|---|---|---|---|
| MPICH 4.0.2 (UCX) | `-allgather-shm-1-RANK`, 430 characters | each rank its share of all ranks: `table` | lowered to 1,024 - `kvsname_max` - `keylen_max` - 30 = 674 |
| MPICH 5.0.2 | `-allgather-1-RANK`, and 9 segments `...-seg-K/9` for 4 KiB | a node's lowest rank reads those of all nodes | honoured |
| Intel MPI 2021.17 | `bc-RANK`, 37 characters over TCP; `-bcast-1-RANK` | remote ranks, after the second barrier | not examined; its values are short |

That limit explains MPICH 4.0's crash on a mapping of 674 characters: the value is truncated,
and the parser's error path frees twice. The benchmark client now takes its segment size from `vallen_max`, and has the
rank among other numbers in its keys.

## Fewer round trips

`vallen_max` is 4,096. 4 x 64 `all` (65,280 values) on one core, three alternating runs; seconds of CPU time:

| Variant | Runs | Per value, less 0.42 s without gets |
|---|---|---|
| `vallen_max` 1,024, keys in an index | 8.16, 6.78, 7.66 | 111 us |
| 4,096 (f2aa670) | 3.65, 2.29, 2.91 | 38 us |
| `libpmi` | 0.88, 0.58, 0.77 | 5 us |
| `libbanyan` | 0.42, 0.37, 0.45 | not measurable |
| A bare `epoll` server with the same sizes and no work at either end | 2.08, 1.33, 1.75 | 27 us |

The client's base64 and verification are in all but the last row. Without them (the `libpmi` row) a get costs 1.2 times
a bare socket's. No fence streams at 4 nodes, so the gain is that of `vallen_max` and of the missing index.

Wrong guess: the server loop had much to give. A get already takes 1.08 context switches, because ranks have `SCHED_BATCH`.
In a profile the daemon has 40% of the samples: `recvmsg` 14%, half of it the wake-up of the rank, `send` 8%, unpacking 4%,
`epoll_wait` 4% and Asio's `epoll_ctl` 2%. A second `epoll` set would save only the last, and was not built; see the last section.

## Keys without an owner

A streamed fence leaves values with their owners, but a PMI-1 get names none.

| Design | Result |
|---|---|
| Collect a directory of all keys, and stream the values | Not built. At 8 bytes per key each node receives and indexes 1 to 10 MB, and a fence cannot collect only a part |
| Hash each key to a home node | Not built. It adds a round trip to each first read, and a step to the fence |
| Look at the ranks whose numbers are in the key | Chosen. Every key above has its rank |

The hint is checked at the put: a key that does not name its owner is listed, and the job's fences then collect, as before.
So "not found" is exact, and other keys work. The other numbers in a key are small, and cost one fetch per node. Values are
packed one by one, with 48 bytes of overhead instead of 8.

256 x 16 `sparse`, two alternations: 42.8 and 37.8 s of CPU time before, 29.0 and 27.0 s after. That is with `vallen_max`,
whose share, from 262,144 round trips at 36 us, is about 9 s. The table has only 8 MB at this size.

At 256 x 16 and a load average of up to 800, the medians of three runs were 3.17 s and Hydra 5's 8.48 s: 2.7 times, not
the goal of 4. libbanyan took 6.17 s in the same rounds, with an equal wireup time, so this needs an idle machine.

The first version kept the address of the store's mapping, which moves under `ulimit -v`.

## libpmi

It is a client of the same socket, whose gets first try the mapped store. A miss, a stale owner and a listed key go to the daemon,
so the library has no index and no fetch logic. One get per barrier asks whether a listed key could hide a newer value.

At 128 x 32 it took 1.03 and 1.08 times libbanyan's CPU time for `sparse`, and 1.07 and 1.13 times for `table`.

Intel MPI prints an error and uses `PMI_FD` if it cannot open `I_MPI_PMI_LIBRARY`, so a default is safe in containers.
Debian's MPICH 4.0.2 and conda-forge's 5.0.2 have their PMI client built in, so no MPICH was tested with it. Prepending to every rank's
`LD_LIBRARY_PATH` would replace Slurm's and Flux's library in nested launches, and was not done.

## Long mappings

Node numbers are explicit, so alternating slot counts need a block per node, in any syntax that MPICH parses.

| Option | Result |
|---|---|
| Describe smaller nodes, of the greatest common slot count | Not built: it silently splits shared-memory communicators |
| Tell MPICH 5 from 4.0 by its requests | They are equal up to that get |
| A smaller `kvsname_max` | Not built: MPICH 4.0 would take about 100 nodes instead of 76 |
| Raise `vallen_max` to the mapping's length for `libpmi` and for MPICH 4.2 or later, found in `/proc/PID/maps` | Chosen. Ranks decide differently only if they have different releases. The release is from the source; 5.0.2 was run |

Against a mock server, MPICH 5.0.2 and Intel MPI with `libpmi` accepted the mappings of 2,000 and 10,000 alternating nodes (21 and
109 KB). MPICH then puts its 4 KiB unsegmented, so the daemon's limits on values and lines grow too.

A long cyclic placement keeps its one round and `I_MPI_NODEMAP_ALGORITHM`, because an Intel MPI that cannot open `libpmi` would
misread that round.

## Gets with 256 ranks per core

`table` took 54.6 s at 2,000 x 64, against 19.2 s through libpmi. Each VM serves 8 x 128,000 gets on two cores.

**The limit.** A bare server and a client that do nothing but the four system calls need 9 to 10 us per get of 2.7 KB with 4 clients on a core, and 10 to 13 us with 256
(18 us while the machine is loaded). A third of that is the context switch and the wake-up. The real client adds about 3 us. That is 7 s per VM, if it is as fast as this machine.

Seconds for the 261,632 gets of 8 x 64 `all` on two CPUs, which have a VM's density. The loaded machine has a load average of 200 to 400, so the shared cache is cold, as on the VMs.

| Variant | Loaded | Switches per get | Idle |
|---|---|---|---|
| 6355b8a3 | 5.1, 5.8, 5.3 | 1.1 | 3.65, 3.09, 3.35 |
| 4 readers at a time, woken through `epoll` | 3.7, 3.8, 3.7, 3.7 | 1.7 | |
| The same with 8, 2 and 1 readers | 3.2; 3.2; 3.5, in a minute in which 4 took 3.4 | 1.5; 1.8; 2.0 | |
| 4 readers, always polled after `sched_yield` | 3.0, 3.2, 3.3, 3.9 | 1.3 | |
| **Polled only while gets are fast, and unpacked with AVX2** | 3.0, 2.9, 2.9 | 1.3 | 2.93, 2.80, 2.40 |
| libpmi, before and after AVX2 | 0.48; 0.36 | | 0.40; 0.28 |

That is 1.8 times as fast under load, but only 1.2 times on the idle machine. What remains is the kernel with 68% of the job's samples, the client with 16% and the daemon with 13%,
of which no function has 2%. Only a response before its request would save the switch, and a wrong prediction could not be withdrawn, since a response names no key.

- The scheduler is off up to 32 ranks per CPU. There it gained nothing, and with ranks that spin after their gets, as MPICH 4.0's do, 4 x 16 took 0.79 and 0.94 s instead of 0.59 and 0.57.
  Such ranks took 1.06 and 1.16 s against 1.11 and 1.16 at 8 x 16.
- A client without a working set is 18% slower at 1 x 128; the real one is as fast as before there, and 20% faster at 1 x 256.
- The first stall rule made all waiting ranks active. Their gets then looked fast, and slow ranks alternated between both states. Now a stall restarts every rank's series.
- A rank that sleeps for up to 2.5 ms between its gets does not look stalled, and holds one of the four turns.
- Wrong guess: that each switch reprograms the slice timer. Slices of 20 and 100 ms changed the bare server by less than 5%, and so did `SO_PASSCRED`.

**On the 250 VMs `table` took 45.5 s**, in one launch, of which the fence had 3.2 s. PMIx's took 18.2 s there, with the same transfer. That is 1.2 times the published 54.6 s of other VMs, and misses the goal of 1.5.
The slowest VM, which lost half of its CPU time to the hypervisor, sets the time: 82 us of wall time per get and core. Wrong guess: that such pauses look like stalls, and switch the scheduler off.
With a real-time process that took half of the CPU in bursts of 10 to 90 ms, 6 x 64 still had 1.3 switches per get. A gradual response to stalls took 4.1, 4.4 and 4.9 s of CPU time against 5.3, 4.3 and 4.9,
and 20% longer with spinning ranks, so it was not kept. A program that can load libpmi avoids the socket.

An earlier, lost implementation of the same design measured 256 x 64 on 32 VMs: `table`'s gets took 5.0 s before, 4.0 s with the scheduler and 3.3 s with polling; 39 s in all at 2,000 x 64.
It also found that binding each node to a core and `SCHED_BATCH` for the daemon gain nothing, and that a sleep of 200 us between batches costs 45%.

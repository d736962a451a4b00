> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/pmi1-speed.md`; its commits and figures are not those of the product.

`epoll_wait` 4% and Asio's `epoll_ctl` 2%. A second `epoll` set would save only the last, and was not built until the last section's scheduling needed it.
Debian's MPICH 4.0.2 and conda-forge's 5.0.2 have their PMI client built in, as has conda-forge's MVAPICH 4.1. So Debian's
source of 4.0.2 was built once, with `--with-pmi=slurm` against Slurm 22.05's `libpmi.so.0`, and run with banyan's first in
`LD_LIBRARY_PATH`. It found a bug: `PMI_Abort` exited at once, peers that were still in `MPI_Init` aborted too, and one of them was reported
as the cause. It now waits for the job's end, and that build passes all 35 tests of Debian's MPICH.

Prepending to every rank's

## Gets with 256 ranks per core

`table` took 54.6 s at 2,000 x 64, against 19.2 s through libpmi. A get makes five system calls at most, of 0.2 us each without their work, so
batching them with `io_uring` was not built. The cost is the change of process. A pipe round trip between two processes on one core takes 6 to 8 us,
but a get among 512 processes takes 30 to 40 us, because each finds its caches cold.

A bare `epoll` server with the real client, 8 x 64 on two VMs; us of a core per value of three gets, with about 8 us of start-up:

| Variant | us | Switches per get |
|---|---|---|
| All 64 readers in order, with `SO_PASSCRED` and an `epoll_ctl` per get | 120, 121 | 1.5 |
| Without those two, as in all further rows | 114, 126 | 1.7 |
| Each node bound to one core | 116, 122 | 1.7 |
| `SCHED_BATCH` for the server too | 134, 124 | 1.5 |
| 8 readers at a time | 85, 71 | 1.7 |
| 4 readers | 74, 62 | 1.7 |
| 1 reader | 102, 58 | 2.0 |

Locally, a sleep of 200 us between batches cost 45% more. Wrong guess: that each switch reprograms the slice timer; slices of 20 ms gave no consistent gain.

The daemon on 32 VMs. The first two columns are 8 x 64 on each VM alone, with a table that is present: us per value on the median (slowest) VM. The
others are the seconds of `table`'s gets at 256 x 64, alternating, where libpmi takes 1.4.

| Variant | 4,096 characters | 1,024 | `table`, 4,096 | `table`, 1,024 |
|---|---|---|---|---|
| Before | 45 (64) | 118 (156) | 5.03, 4.93 | 11.9, 10.7 |
| `ReaderScheduler`, and unpacking with AVX2 | 31 (44) | 73 (103) | 3.84, 4.25 | 7.51, 8.09 |
| `RequestPoller` too: no `epoll_ctl`, and a yield after each batch | 27 (43) | 66 (101) | 3.36, 3.25 | 8.36, 8.00 |

- AVX2 alone took libpmi's gets from 1.51 to 1.44 s, in one launch each.
- The poller lowers the switches per get from 1.8 to 1.35. A yield posted to Asio's queue reached 1.5.
- Dropping `SO_PASSCRED` gained 5% in two local runs and lost 9% in a third, and was not kept.
- The first scheduler (338123d) saw a stall if no quantum started for 50 ms. It gained locally, and nothing on 32 VMs: on a slow one a stall released all
  readers, which made the next quantum as slow. It now counts gets.

With 1,024 characters the slowest VM needs 52 s for the gets of 2,000 x 64 alone, before the transfer. That misses the 60 s limit, and a bare server would miss the goal of 45 s.
Only a response before its request would save the switch, and a wrong prediction could not be withdrawn, since a response names no key.

### `sparse`

libpmi's 5.4 s had been compared with the 3.76 s of `banyan-bench`, whose Zipf reads miss less than half as often as this client's 32 distinct
ones. With equal reads, 256 x 64 on 32 VMs took 2.96 and 2.86 s through libbanyan, 3.21 and 2.86 s through libpmi, and 3.06 and 3.07 s through the socket.

At 256 x 16 on 24 loaded cores the medians were 2.84 s through PMI-1, 2.77 s through libbanyan and 5.93 s under Hydra 5. The missing factor of 2 is thus not PMI-1's.
On an overloaded machine that job took 45 and 52 s of CPU time, 34 and 43 s with `--fence-data collect`, and `/bin/true` 13 and 10 s.

### `table` with a streamed fence

With 1,024 characters it took 77.4 s at 2,000 x 64. That is near the sum of the slowest VM's gets and libpmi's whole run. A node received 296 MB on average, about one table with its keys.

The sampled readers get no more CPU time than the others, so they are overtaken, and the node decides late to pull the table. On an overloaded
machine at 160 x 64 it pulled 63 contributions along the routes, against 22 with libbanyan. Pulling the table once an overtaken reader continued its
scan lowered that from 25 to 20 at 100 x 64. The gets took 28.9 s instead of 23.2 s, in one run each under load, so it was not committed.

At 8 x 64 `all` the daemon's user time is 14% of all samples, and no function dominates: store lookups 1.4%, `read_requests` 1.2%, unpacking 1.7% and parsing 1.1%.

AVX2 stays. 8 x 64 `all` through libpmi took 1.69 to 1.83 s of CPU time with it and 2.15 to 2.34 s without, in five alternations.
That is 1.7 us per value, or 0.9 s of `table` on two cores with 8 nodes.

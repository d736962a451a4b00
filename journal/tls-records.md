# TLS records outside libssl

## Problem

Where memory is cheap, libssl's record layer was the largest removable cost of the table (table-folios.md). It allocates
a buffer for each record, copies the record into it and out of it on both sides, and touches several KB of state per
link, which are not cached when a daemon wakes up. table-cost.md estimated the gain at 3 s of CPU time at 256 x 64.

## Options

| Option | Outcome |
|---|---|
| Kernel TLS | The test machines' kernel lacks it |
| Keep libssl's buffers during a batch | Not built: it saves only the allocations, an estimated 0.4 s |
| Take the traffic secrets after the handshake, and protect records through libcrypto | Built in 38499cf, and removed in e2fd98c |
| **Leave the records to libssl** | Kept |

The cipher, the key derivation and the handshake remain OpenSSL's. That commit adds the header, the nonce, reassembly and key
updates, about 250 lines. The wire format is unchanged, and a unit test runs both directions against libssl. Two reviews found
no bug. It was removed all the same: nonces and the key schedule are cryptography, which banyan leaves to libraries, and a mistake
there would expose every job's data for a gain of about 1% of a launch on a cluster.

## Result

Quiet 32-core VM, four alternating rounds, 430d779 against this change alone. Median (range):

| Case | libssl | Own records |
|---|---|---|
| 256 x 64, s, 8 runs | 2.33 (2.32-2.43) | 2.25 (2.15-3.04) |
| Its CPU time | 67.1 (65.7-67.5) | 64.4 (61.8-72.7) |
| 2,000 x 1, s, 8 runs | 2.28 (2.17-2.34) | 2.16 (2.09-2.24) |
| Its CPU time | 68.0 (67.3-71.2) | 64.5 (64.0-67.3) |
| 16 x 16 with a 262 MB table, s, medians of 5 | 0.78 (0.73-0.82) | 0.72 (0.69-0.74) |
| Its CPU time | 12.5 (11.9-13.2) | 11.5 (11.0-12.1) |
| 4 x 4 `true`, ms, medians of 21 | 62.7 | 62.9 |
| 2 x 1 `sparse`, ms, likewise | 63.9 | 63.5 |
| Message stream to a neighbour, MB/s | 1,064 (960-1,104) | 1,175 (862-1,527) |
| To the farthest node | 1,025 (901-1,133) | 1,163 (1,120-1,196) |
| Ping-pong with a neighbour, p50 in us | 66 (59-69) | 58 (50-61) |

The 262 MB case saves about 60 ms per daemon, so on a one-core VM with two nodes the expected gain is 0.1 s of a 9 s launch.

In the untimed first round, while the virtual CPUs waited for the host, one launch of 256 x 64 took 5.4 s with libssl and one
12.0 s with this change. The latter used only 80 s of CPU time, and its phases were not recorded. The suspect is the
serialized exits of table-folios.md. It did not recur in 100 launches of 256 x 4 (worst 0.63 s) or in 20 of 256 x 64 on
the shared VM (worst 8.1 s, of which up to 3.1 s were exits).

## Together with table-folios.md

Quiet VM without AVX-512, four alternating rounds. Commit 38499cf also includes other work. Median (worst) of eight runs in the
first two rows, and otherwise the median of the rounds' medians:

| Job | c496fe2 | 38499cf | CPU seconds |
|---|---|---|---|
| 256 x 64 | 2.24 (2.29) s | 2.17 (2.23) s | 64.3, 62.0 |
| 2,000 x 1 | 2.11 (2.20) s | 2.05 (2.16) s | 63.6, 61.0 |
| 16 x 16, 262 MB, `table` | 729 ms | 666 ms | 11.7, 10.7 |
| 64 x 64: `sparse`, `table`, `all` | 457, 456, 790 ms | 452, 445, 782 ms | |
| 4 x 4 `sparse`; one local `true` | 65.0; 5.2 ms | 64.7; 5.2 ms | |

Hydra 5 took 8.28 s at 256 x 64, so five times its speed would be 1.66 s, or at most 53 CPU seconds. Starting and ending the
ranks' processes alone takes about 27.

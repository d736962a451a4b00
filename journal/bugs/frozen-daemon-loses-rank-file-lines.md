# A daemon's death dropped what the pipes of `%t` files held

**Found by** a review. A running daemon lost its current batch, and a frozen one up to 64 KiB per stream.

**Cause.** Only the daemon held the pipes, and the bytes that it had read.

**Fix.** Each byte is in the pipe, in a memory file that the watchdog shares, or in the file. `splice` moves it from the pipe and advances a shared offset in one call. The watchdog holds the
pipe and an `O_PATH` reference to the file, and appends the rest after the daemon's end. The file's size tells how far an interrupted write has got.

| Design | Obstacle |
|---|---|
| `splice` from the pipe to the file | It fails with `EINVAL` for an `O_APPEND` file (tried). Without that flag, two names of one file and a script's `>>` overwrite each other |
| The watchdog holds the open file | Closing an NFS file can block, and the watchdog enforces the lease. It has an `O_PATH` reference and a thread instead |
| The watchdog only drains the pipes | A batch that the daemon has read leaves a gap, which is worse than a short file |
| `tee`, write, and only then consume | Not built. A batch could not exceed the pipe, so a rank would wait for each write. After a kill during the last step, equal lines do not tell whether the pipe still has them |
| A memory file per stream | It exceeds a rank's share of descriptors. One sparse file has a range for each |
| `read` for the terminals of `--unbuffered` | Tried: a kill within that call left 17 of 120 files short. They now pass through one more pipe |

**What remains.** A watchdog that is killed recovers nothing. Another process's append during the interrupted write is taken for the daemon's, which can skip that many bytes of it.
The memory file's offsets exceed any `RLIMIT_FSIZE`, so under that limit a stream with a pending write is left short. The launcher does not wait for the watchdog, which took about 1 ms against its 30.
Files that ranks share, and the launcher's streams, are unchanged.

**Test.** The reproducer, which now waits for the watchdog's exit; `pipe_spool_test` for each step; `test_output_recovery.py`. By hand, three ranks that wrote without a pause lost their daemon at random
moments: none of 450 files was short or had a repeated byte, against 30 of 30 short ones before.

**Cost.** CPU time of the whole job, in seven alternating runs on a loaded machine:

| Job | Before, ms | After |
|---|---|---|
| Four ranks write 100 MB each to `%t` files | 910 (840 to 986) | 1,457 (1,206 to 1,794) |
| 8 x 64 ranks write one line each to them | 877 (857 to 956) | 934 (924 to 1,074) |
| 16 x 64 of `true`, without such files (nine runs) | 1,543 (1,392 to 1,632) | 1,575 (1,326 to 1,648) |

Without such files a daemon has one more socket. With them it has up to three further descriptors, 64 KiB of shared memory per stream beside a copy of the unwritten bytes, and its watchdog a thread.

# A daemon's death drops what the pipes of `%t` files hold (open)

**Found by** a review. A running daemon loses only its current batch, and a frozen one up to 64 KiB per stream.

| Design | Obstacle |
|---|---|
| `splice` from the pipe to the file | It fails with `EINVAL` for an `O_APPEND` file (tried). Without that flag, two names of one file and a script's `>>` overwrite each other. |
| The watchdog holds both descriptors | Closing an NFS file can block, and the watchdog enforces the lease. It may hold only the pipe, and must open the file after the kill. |
| The watchdog only drains the pipes | A batch that the daemon has read leaves a hole in the file, which is worse than a short file. |
| A spool in shared memory | It takes a further descriptor per stream, beyond a rank's share. |

**Not built, for lack of time:** read with `tee`, write the file, and only then consume the bytes, with the phase and the file's size in memory that the watchdog shares.
It needs a message to the watchdog per stream, and another design for the terminals of `--unbuffered`.

**Test.** The reproducer, an expected failure.

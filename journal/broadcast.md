# Broadcast of programs

128,000 executions read the program and its libraries from the shared file system. `--broadcast` must move them in at most
1.3 times the time of a table of their size.

The files are values of one collecting fence, which the daemons enter while they prepare the job. That needs no new transfer
or failure handling. It costs a second copy in the store, and the report's `fence_1`.

## Who contributes

24 MiB to 24 hosts, each limited to 80 Mbit/s; whole command, three alternating runs, seconds:

| Variant | Runs |
|---|---|
| A table of that size | 3.94, 4.03, 3.94 |
| The node of rank 0 puts everything (ca59dcb) | 16.26, 16.27, 16.16 |
| Each node puts an equal share (3f13a39, kept) | 4.25, 4.14, 3.93 |

Wrong guess: pulls would spread the load of one source. A contribution comes from one holder at a time, so each neighbour took
all of it from the source. At 64 local nodes that node sent 6 times the file, and the launch took twice a table's time.

Each node reads its share from the file system, which thus serves the files once more in all. A node that lacks the file asks the
launcher, whose link then carries the files once before the fence; that case was tested but not timed. Shares need a checksum
per part. XXH3 can be forged, so a node uses only a file with the same owner.

## Other decisions

- The launcher's stdin channel has flow control and replays, but starts after the launch and has one receiver. Requests go through the root instead.
  They do not survive a new root, so a resident tree does not use them.
- `ldd` finds the libraries. A parser of our own would have to repeat the loader's search order.
- `TMPDIR` is often on the shared file system, so the copies go to `/dev/shm`, `/tmp` or `/var/tmp`.
- Ranks reported the daemon's 200 MB as their peak memory, until it dropped the pages that it had copied.

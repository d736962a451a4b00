# A frozen node's lock on a shared log hung the job

**Found by** the independent tester of the operator's tools: with `--on-failure continue`, the survivor's line never reached the log, and `wait` did
not return.

**Cause.** The wait for the lock had no bound, and a stopped daemon keeps its lock.

**Fix.** The daemon polls for the lock. After 10 s it appends without it, which is atomic except on NFS. There it waits until the file has not grown
for 200 s, over two NFSv4 leases, and then reports lost output. The NFS branch is untested.

**Test.** The reproducer `frozen_node_holds_log_lock`, which holds the lock itself to be deterministic. The tester's script, which stops a daemon
during an append, passed too. **Cost:** a contended lock is taken up to 200 ms after its release.

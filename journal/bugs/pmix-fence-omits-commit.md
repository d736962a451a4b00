# A successful PMIx fence could omit a commit

The independent tester of the MPI connectors found it. While other ranks read an owner without a fence, about one
fence in 2,000 carried its previous commit.

**Cause.** Two threads called `store_rank_data`. One set the flag for a pending request and was preempted before it
made the request; the other saw the flag and entered the fence.

**Fix.** Only the library's thread calls it, so a set flag means that the request is queued ahead of the fence's
entry.

**Tests.** The reproducer `pmix_fence_omits_commit`, which is statistical. There is no deterministic test. The flag is
no longer atomic, so a call on another thread is a data race.

**Cost.** Not measured.

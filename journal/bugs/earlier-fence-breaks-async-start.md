# An earlier client's fence broke Open MPI's asynchronous start-up

**Found by** the independent tester of the clients. After a PMIx client had fenced, the peers of a rank that was 4 s late aborted in `MPI_Init`.

**Cause.** A get waited for its owner's first commit only until any client of the node had completed a fence.

**Fix.** It also waits if the reader is an Open MPI program that has completed no fence itself.

**Test.** The reproducer `earlier_fence_breaks_async_start`. **Cost:** none.

**Open.** A commit of the earlier client ends that wait: `earlier_commit_breaks_async_start`, an expected failure. Not tried: giving a rank's first Open MPI
program [the index](async-start-reads-previous-program.md) 1. That changes every Open MPI start, and each rank would have to be recognized as Open MPI.

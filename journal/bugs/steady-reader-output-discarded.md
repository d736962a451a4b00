# A slow reader's output was discarded after the time limit

**Found by** the independent tester of output and exit statuses: 55,099 of 100,000 lines arrived.

**Cause.** Progress was counted per batch of 512 KiB or more.

**Fix.** A write is no larger than the pipe's free space, or 4 KiB, and each counts as progress. After a second termination signal only whole batches
count, so the user can still end the wait.

**Test.** The reproducer `steady_reader_output_discarded`. **Cost:** two more system calls per write.

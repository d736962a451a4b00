# A large queue stalled a failover

**Found by** the independent tester of resident trees. With 16,000 queued jobs on 128 nodes, a new root received up to 3.2 GB and recovered after 10 to 39 s.

**Cause.** It asked eight more nodes for all records every 100 ms until one answer was complete, and the answers slowed each other.

**Fix.** It reads pages of 1 MiB from one node. Only after 100 ms without a record does it ask others, each for one record, and continues with the first that answers.
A first version asked them for whole pages: the root still received 116 MB for 9 MB of records, because the first request waits behind a commit.

**Test.** `RecordFetchTest`: eight slow nodes sent eight copies, and must send less than two. Reproducer: `full_queue_slow_failover`.

**Cost.** One round trip per MiB. `RecordRequest` and `RecordsEnd` have new fields.

**A second cause.** In one run on a busy machine, 12 s passed between the election and the first request, the root received 570 MB, and the fence failed after 18.3 s.
That time belongs to the collection of the logs. By inference, the node froze before it had voted for the checkpoint after the submission, so every log still held the whole queue.
Every node sends its whole log to its parent and the root sends it back twice, again at each view change. [The throttle](kill-of-full-queue-delays-death.md) now bounds that log.
In two runs on a busy machine, the new root then received 10 MB, and the fence failed after 4.5 and 4.6 s.

# Lost node's store fails queued members

Found by an independent tester. Test: `tests/reproducers/store/lost_node_store_fails_queued_members.sh`.

After one node went silent, every queued member's fence exceeded the node's store limit. The `RanksExited` vote freed the first
member's slots, but its stores stayed until `RemoveJob`, which waits for the silent node's lease.

The root now announces `ReleaseStore` before it frees the slots. Each node then drops the job's fence state, rank sessions, PMI servers
and store, before it handles the next job's spec.

**Cost.** One more announcement per attached job, which needs no commit. Its time was not measured.

# A job kept waiting for a drained node that had died

- **Found** by a tester. It stayed queued beside the released reserve node.
- **Cause.** Deaths, joins and drains each re-evaluated another part of the waiting jobs' state, and a death did not clear `needs_drained_node`.
- **Fix.** All three call `reconsider_waiting_jobs`.
- **Test.** The reproducer `scheduler/job_hangs_after_drained_node_dies`.
- **Cost.** A drain or join now also checks the size of each waiting job, as a death did.

# Bulk updates of the queue delayed a death

- **Found** by the independent tester of the operator's commands. A kill of 16,000 queued members delayed a fence's error to 15 to 24 s at 128 nodes
  on 4 CPUs. The event records of this release had made it worse. `tree/full_queue_slow_failover` had the same cause under load.
- **Cause.** Each job is an update in the one log that also carries deaths. Only `stop` limited them, and a view change sends again what is not yet
  checkpointed.
- **Fix.** `LogThrottle` holds bulk updates while 1,024 announcements lack a checkpoint: the results of killed, expired, abandoned and refused waiting
  jobs, and the erasure of old results. Such a job leaves the queue at once. A submitter has at most 128 unconfirmed jobs, and the root delays that
  confirmation in the same way. Sending aborts in such windows too was dropped, because queued members could then start after an interrupt.
- **Test.** The reproducers `operator/kill_of_full_queue_delays_death` and `tree/full_queue_slow_failover`. In one run each, the fence failed after
  4.2 and 4.5 s.
- **Cost.** A large submission takes one commit per 128 members. Bulk updates pause while a node is silent, until it answers or is dead.

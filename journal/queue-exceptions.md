# Which jobs pass others in the queue

**Child jobs.** Member scripts that ran `run --tree` held the slots that their steps waited for, and the steps also queued behind further members. A job with a running
parent (`BANYAN_JOB_ID`) now precedes all others, and holds them back while it waits. If every run has an attached child and no child fits, nothing can ever end, so the
newest child is refused. Refusing each child that does not fit beside its parent's ensemble would fail jobs that only have to wait; lending the parent's slots would oversubscribe them.

**Avoided nodes.** A member that waits while it avoids a free node lets later jobs use exactly the nodes that it avoids. Letting them pass freely, as for a drained node, would
starve it. Members of the same ensemble do not pass: when they did, 15 instead of at most 8 failed on a bad node before its drain. The simulator's order check has the same rule: a job may pass only on nodes where a rank has failed.

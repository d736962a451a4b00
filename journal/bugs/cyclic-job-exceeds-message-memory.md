# A cyclic job's messages exceeded the daemon's 64 MiB

A tester measured 80 to 106 MiB with 400 ranks per node.

**Cause.** The fragment size followed the largest block of the map, which has one rank per node in a cyclic one.

**Fix.** It follows the fullest node's rank count.

**Test.** The reproducer `cyclic_job_exceeds_message_memory`.

**Cost.** One pass over the map when a node first uses a job's messages.

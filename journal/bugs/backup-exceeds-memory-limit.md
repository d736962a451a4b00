# The backup allocated several times its limit

A tester found it. 8 members took 270 MiB under a limit of 64.

**Cause.** Each job's store allocated ahead up to the free budget, and charged nothing until the bytes arrived.

**Fix.** The backup has one account, which is charged at the offer, before any allocation. It includes the preallocated store.

**Test.** The reproducer `backup_exceeds_memory_limit`.

**Cost.** Members that enter together can all be refused where one would have fitted. They collect.

# Concurrent streamed fences deadlock

Found by the independent tester of the fence fixes, before any release. Tests: `fence/concurrent_streamed_fences_deadlock.sh`, `StreamTest.ConcurrentFences*`.

Since the [fix of the double reservation](streamed-table-reserved-twice.md), a fence without space waits for the tables of the job's streams.
Two such fences could begin in different orders on two nodes, and then waited for each other. Every node now begins transfers in the order of
the root's requests, so a fence waits only for earlier ones.

**Cost.** A transfer can wait for an earlier one. Not measured.
